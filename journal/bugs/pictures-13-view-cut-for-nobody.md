# A live view was cut off for a stream that nobody wanted

**Found by** a model that tested from outside. It is pictures-13.

**How it showed.** A driver asked for one second, and another's picture ended 5.3 s later.

**Cause.** A viewer that was only waiting said no farewell, and its sender waited for 10 s.

**Fix.** It sends three copies of a join with the new flag `withdrawn`. The stream leaves the queue when its last viewer has withdrawn.

**What lost, and wrong guesses.** We considered ending a wait after 3.5 s. One lost join would then have withdrawn the warning of the stream that was yielding.

**Cost.** A sender of 0.4.0 takes the withdrawal for a join, and so waits up to 3 s longer than before.

**Test.** `Queue.AStreamLeavesItAsSoonAsItsLastViewerStopsAsking`.
