# A stream that could not shrink started on a full channel

**Found by** reading the manual. It is J41, and only partly fixed.

**How it showed.** It began beside any number of streams if none waited, and spoilt them.

**Cause.** It was exempt from admission.

**Fix.** It waits while every place is taken ([pictures-5](bug-pictures-5-fixed-stream-jumped-the-queue.md)). It still takes more air than its place, so three
such streams overfill the channel.

**Cost.** An eighth such stream waits.

**Test.** `Sharing.AStreamThatCannotNarrowWaitsWhileEveryPlaceIsTaken`.
