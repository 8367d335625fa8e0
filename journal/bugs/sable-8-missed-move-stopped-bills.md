# A relay that returned with a hung disk stopped all bills

**Found by** a model that tested from outside. It is sable-8, which came with 0fa9d17a and was never released.

**How it showed.** Long after a power cut, a relay missed the healing of its shards and came back with syncs that hung. Every bill said that shards were moving.

**Cause.** It took the missed move for an epoch that it might have revived, so the homes awaited a hand-in that its disk could not finish.

**Fix.** It asks for no such wait if each majority of the old homes has a founder of the new epoch that has nothing left to hand in. Its usual hand-in follows at leisure.

**Test.** `BadMoves.ARelayThatReturnsWithAHungDiskStopsNoBill`, which was an expected failure.

**Cost.** None. If most of the old homes have left too, bills still wait until that relay is stopped or mended.
