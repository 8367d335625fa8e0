# A day that a restore had made up was called short for good

**Found by** a model that tested from outside, as till-4.

**How it showed.** Every disk was lost, and the timer closed the open day between two restores. The later backup's bytes became adjustments, so the total was right, at 5,190 bytes.
Yet every bill of that day and every backup exited 1, for 2,532 bytes that the relays were said to lack.

**Cause.** A closed day's own bytes had to reach the earlier figure, unless it had a rival statement or a loss that was made up.

**Fix.** If a closed day is short, later days' adjustments for its entries count toward it. This came with [the fix of till-2](till-2-which-adjustments-may-move.md).

**Wrong guess.** We then noted the lower figure, which [forgot those bytes](seen-3-lowered-figure.md).

**Cost.** A bill of such a day also reads its shard's later adjustments.

**Test.** `EarlierBills.ARestoreMakesUpADayThatWasClosedShort`. The tester's script failed before the fix, and holds.
