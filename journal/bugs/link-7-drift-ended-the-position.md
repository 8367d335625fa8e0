# After a receiver's clock was set back, ordinary drift ended the car's position

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested the mend of [lens-3](lens-3-clock-set-back-unseen.md) from outside, as link-7.

**How it showed.** A receiver set its clock back by 1 s in a gap, and the car's own clock ran 900 ppm fast. After 241 s it had no position, until it restarted. At a usual 50 ppm that would take 67 minutes.

**Cause.** No drift was allowed for during the doubt, and a loss that was over 200 ms from a whole second could not be a step of the clock.

**Fix.** During the doubt, the loss is held to its whole second, by up to 1,000 ppm either way. [pane-3](pane-3-drift-on-a-standing-lag.md) was the same mistake under a lag that stands.

**Cost.** A lag that grows by under 1 ms a second meanwhile passes for drift.

**Test.** `ReportAges.DriftDoesNotEndTheDoubtOrThePosition`.
