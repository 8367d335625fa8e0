# The computer's drift was added to the age of gpsd's fixes, without bound

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside, as pane-3. Our mend of [dash-2](dash-2-gpsd-clock-set-back.md) had caused it.

**How it showed.** A receiver's reports came 0.3 s later from some moment on. After 1.4 s of drift, a car at 40 m was said to be at 60 m. A crystal that is 50 ppm fast does that in eight hours.

**Cause.** Drift was allowed for only while reports were under 200 ms behind, so that it could not wear a true lag away.

**Fix.** The least age of each 10 s is held level with the first such, by up to 1,000 ppm either way. If it moves by over 30 ms [for long](frost-2-wavering-lag-added-up.md), the lag has changed, and that is the new level. In the tester's script the
error in position now goes from 0.09 to 0.14 m.

**What lost.** A fixed allowance, even of 100 ppm, wears a lag away on a clock that does not drift: a second in three hours.

**Cost.** A lag that grows by under 1 ms a second passes for drift, as it always has below 200 ms.

**Test.** `ReportAges.ALagThatStandsNeitherGrowsWithDriftNorWearsAwayWithJitter` failed before.
