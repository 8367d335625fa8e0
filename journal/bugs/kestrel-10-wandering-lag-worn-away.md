# Without reports, a wandering lag is worn away

**Found by** a model that tested from outside. It is kestrel-10, is open, and 0.6.0 has it too.

**How it showed.** With `require_reports = false`, a camera's delay rose by 12 ms in its first 6 s. It then fell 100 ms behind, and that lag wandered by 20 ms. After half a minute its pictures were shown again, up to 145 ms old.

**Cause.** `ClockDrift` took the rise for a clock that is 0.2% slow. A lag that keeps moving is never measured, so that rate was forgiven without end.

**What I tried.** I believed a slow clock only for as long again as it had been measured. That mended this scene, but in 87 of 1,000 seeds of `NoLagOfATruthfulCameraIsHiddenAndVideoIsBackWhenItEnds` a truthful camera's
video did not come back after a lag, with or without reports. That is a new bug in the default set-up, for one that takes a setting whose pictures are all marked as unverified, so I took it out.

**Test.** `KnownBugOfCameraClocks.ARiseInTheFirstSecondsWearsNoWanderingLagAway`.
