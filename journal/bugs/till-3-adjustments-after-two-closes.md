# Lost adjustments passed once two later days were closed

**Found by** a model that tested from outside, as till-3.

**How it showed.** A bill had 5,414 bytes, with adjustments in its last day. Every disk was lost and a backup restored, and the bill rightly exited 1. The timer, which has a file of
earlier bills of its own, then closed that day and the next. The same bill now exited 0 with 1,134 bytes.

**Cause.** Adjustments were compared only in the last closed day and the one after it, since those of any other might have moved.

**Fix.** They are compared in every day, and bytes that have left one must be found in another. That is [the fix of till-2](till-2-which-adjustments-may-move.md), which
also has its cost.

**What lost.** The tester proposed to compare every day of the last run that was closed in turn. That keeps the guess from the order of closing, which was wrong in other ways too.

**Test.** `EarlierBills.LostAdjustmentsAreStillMissedOnceLaterDaysAreClosed`. The tester's script failed before the fix, and holds.
