# Streams of 1 Mbps or less never waited for the channel

**Found by** a model that tested from outside. It is pictures-12.

**How it showed.** Five took 38.7% of the air, where 20% was allowed.

**Cause.** A stream whose usual frames were already the smallest was taken for one that cannot shrink.

**Fix.** Every stream queues ([pictures-5](pictures-5-fixed-stream-jumped-the-queue.md)), and such a stream says that it narrows, so it also yields on an
overfull channel.

**Cost.** Such streams now wait.

**Test.** `Sharing.AStreamWhoseUsualFramesAreTheSmallestWaitsToo`.
