# A lag of gpsd's reports that wavered added up

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside, as frost-2. Our mend of [pane-3](pane-3-drift-on-a-standing-lag.md) had caused it.

**How it showed.** With exact clocks, a lag of 0.3 s rose by 45 ms now and then, and came back in two steps. A car at 40 m was said to be at 43 m after four minutes.

**Cause.** Each rise became the new level at once, and the small steps back were then cancelled as drift.

**Fix.** A change is a new level only once it has lasted two minutes. Until then nothing is taken for drift. The tester's script now gives 40 m throughout, and pane-3's still holds.

**What lost.** Allowing only 100 ppm would slow the creep, but not end it, and would bring pane-3 back for a worse clock.

**Cost.** The drift of those two minutes stays in the age, which is 6 ms at 50 ppm.

**Still open.** A standing lag that keeps each level for over two minutes is still misjudged. Steps of under 30 ms pass for drift, and drift is missed while a larger step waits to become the level. The table gives
the worst error of a fix's age in eight hours, in `ReportAges` alone, with a lag of 0.4 s and a wave of ten minutes. We tried taking each fall after a rise for the lag's return, up to the height of that rise.

| added to the lag | the computer's drift | as kept | as tried |
| --- | --- | --- | --- |
| 0, 45 and 20 ms in turn | none | 2,139 ms | -1 ms |
| 0, 20 and 45 ms in turn | none | -445 ms | -445 ms |
| 0 and 45 ms in turn | 50 ppm | 572 ms | 572 ms |
| 500 ms, once and for good | -50 ppm | -9 ms | -502 ms |

It mends one wave of three, and lets a slow crystal wear a steady lag away, which is the likelier case. So we left it out. A lag that falls by under 1 ms a second gives the same arrivals as a slow clock, so no rule
on arrivals alone can be right for both.

**Test.** `ReportAges.ALagThatWaversDoesNotAddUp` failed before. `KnownBug.ALagThatWaversOverMinutesAddsUpOrWearsAway` is expected to fail.
