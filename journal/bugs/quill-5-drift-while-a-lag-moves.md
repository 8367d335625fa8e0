# Drift is added to fixes' ages while gpsd's lag keeps moving

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside, as quill-5. Our mend of [frost-2](frost-2-wavering-lag-added-up.md) caused it. It is open.

**How it showed.** A standing lag moved by 120 ms or more every 90 s, under a drift of 500 ppm. A car at 40 m was said to be at 43 m after eight minutes.

**Cause.** After a move, nothing is taken for drift until the new level has lasted two minutes, and the drift of that time stays in the age.

**What was tried.** We learnt the drift's rate while the lag was level, as the mean or the median of the corrections, and went on applying it after a move. The table gives the worst error of an age in eight hours,
in milliseconds, as the mean of six seeds of `ReportAges` alone. Each cell has it for a drift of -50, 0 and 50 ppm.

| the lag of 0.4 s moves | jitter | as kept | by the mean | by the median |
| --- | --- | --- | --- | --- |
| by 120 ms or more every 90 s | 1 ms | 590, 16, 967 | 590, 40, 231 | 590, 26, 148 |
| the same | 10 ms | 597, 139, 886 | 597, 510, 98 | 597, 426, 83 |
| at random, about every two minutes | 10 ms | 702, 166, 730 | 473, 342, 371 | 360, 253, 201 |
| by 45 ms every five minutes | 200 ms | 282, 1,129, 1,776 | 1,407, 1,670, 1,912 | 2,082, 1,999, 1,947 |

Both help a clock that drifts under little jitter. But the stretches between moves are too short to give the rate, so its error adds up too, and a good clock does worse than now. We kept neither. Undoing the mend of frost-2
would cost 1.2 s under plain jitter, which is the likelier case.

**Test.** `KnownBug.DriftIsMissedForTwoMinutesAfterEachMoveOfALag` is expected to fail.
