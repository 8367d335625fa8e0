# A relay that returned with a hung disk stopped all bills

**Found by** a model that tested from outside. It is sable-8, which came with 0fa9d17a and was never released.

**How it showed.** Long after a power cut, a relay missed the healing of its shards and came back with syncs that hung. Every bill said that shards were moving.

**Cause.** It took the missed move for an epoch that it might have revived, so the homes awaited a hand-in that its disk could not finish.

**Fix.** It asks for no such wait if each majority of the old homes has a founder of the new epoch that has nothing left to hand in. Its usual hand-in follows at leisure.

**Test.** `AMissedHealing.ARelayThatReturnsWithAHungDiskStopsNoBill`, which was an expected failure.

**Cost.** None.

**The rest.** A home that has left is now a witness too, if it says that it has handed everything in, and still runs the life that was seen to serve. `AMissedRetirement.*` has that scene, which was
an expected failure, and fellows whose disks were replaced.

**What is left.** If those fellows have stopped, the relay is just like a pilot that was put back and acknowledged alone before its disk hung. One bad disk is within the cover, so a sure bill could be low.
We weighed, on paper, counting a hung disk as a stopped relay, and did not for that reason. [A record in the epoch](../three-homes-and-missed-ends.md) has since mended it, unless a fellow restarted before the move.
