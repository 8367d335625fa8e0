# Jitter in a camera's timestamps wore a lag away

**Found by** a model that tested from outside, as connectors-3.

**How it showed.** With 2 ms of jitter, a camera 100 ms behind was shown again after 10.7 s.

**Cause.** A short step was forgiven as a clock that had been set back, and a repeated timestamp as a jump. The long steps that made up for them were
never charged.

**Fix.** Both rules are deleted. Any step within 100 ms is believed, so errors cancel. A frame whose timestamp jumps is credited the usual step, and
no longer its whole wait.

**Cost.** A camera whose clock is set back by under 133 ms seems to lag by that much until its next report.

**Test.** `CaptureClockProperty.InexactTimestampsWearNoLagAway`, on 1,000 cameras with jittered, coarse or repeated timestamps.
