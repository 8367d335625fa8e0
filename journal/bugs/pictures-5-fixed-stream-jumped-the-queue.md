# A stream that could not shrink jumped the queue

**Found by** a model that tested from outside. It is pictures-5.

**How it showed.** A car that had just started sent its 4 Mbps at once, ahead of a stream that waited.

**Cause.** Such a stream did not listen first, and took having heard no waiting offer for there being none.

**Fix.** It now listens and queues like any other, for one place. Any new car that hears other streams listens for 600 ms before it takes one of the last two
places.

**What lost, and wrong guesses.** We first made it wait for room for its whole load. Two streams of 4 Mbps then filled the channel, which the checker calls a
false wait. Counting places only at its first request failed 2 of 2,000 seeds in the same way. A car that held the only place and restarts within a second hears
no other stream, and may still take it again.

**Cost.** The first frame of such a stream comes no sooner than 70 ms after its car starts.

**Test.** `Sharing.ACarThatHasJustStartedDoesNotJumpTheQueue`.
