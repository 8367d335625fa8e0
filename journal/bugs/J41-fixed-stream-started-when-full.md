# A stream that could not shrink started on a full channel

**Found by** reading the manual. It is J41, and the swamped channel of K9.

**How it showed.** It began beside any number of streams if none waited, and spoilt them. Four such streams of 4 Mbps missed 97% of their frames.

**Cause.** It was exempt from admission. The first fix ([pictures-5](pictures-5-fixed-stream-jumped-the-queue.md)) made it queue for one place, but it then took
the air of three.

**Fix.** Its smallest frames are its usual ones, and it follows the same rules as any stream: it waits until there is room for those, and yields on an overfull
channel. A stream that is passed through begins with its declared rate, and learns its real one from every frame, sent or not.

| streams of a fixed 4 Mbps on one channel, for 90 s | 2 | 3 | 4 | 6 | 10 along a road |
| --- | --- | --- | --- | --- | --- |
| missed frames before, in % | 4.5 | 10.9 | 97.4 | 99.8 | 99.4 |
| and now, waits included | 4.6 | 36.8 | 52.0 | 68.5 | 81.4 |

**What lost, and wrong guesses.** The first attempt at this was given up because the checker called the wait false. Its census counted every stream as four
packets, even one that cannot shrink. It now believes such a stream's claim up to its nominal size, and in return demands that it neither starts on a full
channel nor stays on an overfull one.

**Cost.** A third such stream waits, although three just fit on the air. `channel_percent = 100` lets it in. Cars of 0.4.0 still start as they did.

**Test.** `SharedChannel.StreamsOfAFixedSizeTakeTurnsAtTheRoomThatThereIs`, `Sharing.AStreamThatCannotNarrowDoesNotOverfillTheChannel` and
`Sharing.AStreamThatIsPassedThroughWaitsOnlyIfItsRealFramesHaveNoRoom`.
