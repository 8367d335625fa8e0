# The earlier bills guessed which bytes may move

**Found by** a model that tested from outside, as till-2. The fix also mends [till-3](till-3-adjustments-after-two-closes.md), [till-4](till-4-made-up-day-stayed-short.md) and what was left of [vault-1](vault-1-lost-adjustments.md).

**How it showed.** Undated bytes moved to a new car's first day, and were called lost. Lost adjustments passed once two later days were closed. A day that was closed
between two restores was called short for good, though the next day billed the rest.

**Cause.** Two sets of days, made from the order of closing, said where a bill may be lower than before. Each was wrong in both directions.

**Fix.** Both sets are gone. Bytes may leave a day, but must then be found elsewhere.

| bytes | are compared with |
| --- | --- |
| a day's own, and its late adjustments | that day's. If it is closed and short, later days' adjustments for those entries count too |
| undated ones that are due | the shard's total of undated bytes, in whichever day |

A day that is closed again [moves bytes to or from the adjustments after it](tally-1-a-rival-excused-everything.md).

**What lost.** On paper, one sum for each shard needs every bill to read all time. Searching for undated bytes among other days' lines needs all time by stream.

**Cost.** An open day with adjustments is also read by stream. A shard that had undated bytes due in the period has its late entries of all time read.

**Test.** `EarlierBills.*`. The tester's three scripts failed before, and hold. `LostAdjustmentsAreMissedWhicheverDaysAreClosed` replaces vault-1's expected failure,
which called a function that is gone.
