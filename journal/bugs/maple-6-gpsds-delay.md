# With gpsd, a frame's position lagged

**Found by** a model that tested from outside. It is maple-6.

**How it showed.** Fixes came 300 ms after their time at 90 km/h. Each frame's position was 7.5 m behind, and stated 0.5 m.

**Cause.** A fix with no stated age was moved on from its arrival, with no allowance.

**Fix.** With a synchronised wall clock, it is moved on from its own time. Otherwise, unless its age was stated, its error includes the way driven in 0.29 s, the root mean square of the lags that the manual allows.

**Test.** `Annexes.AFixThatCameLateIsMovedOnFromItsOwnTimeOrSaysHowFarOffItMayBe`.

**Cost.** Without such a clock, the position is no better, and prompt fixes from gpsd also state 7 m at that speed.
