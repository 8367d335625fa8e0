# A car that was behind was shown as the car ahead

**Found by** a model that tested from outside. It is suspects-7, and A10.

**How it showed.** With our fixes a second late at 25 m/s, a car of 0.5.0 that was 12 m behind was shown as 13 m ahead in 116 of 125 looks.

**Cause.** Beside a car that gives no GNSS time, our fixes counted as prompt until something showed a lag.

**Fix.** Timed fixes count as prompt only once a second clock shows it: a synchronised wall clock, or another car's GNSS time since our fixes last
paused. Until then no car without a time is shown, and `ahead.reason` says why. Fixes that have no time themselves are still taken at the age that
their caller states. No clock can check them, and refusing them would end the view ahead for every caller of `sidelink_set_location()`.

**Test.** `Limit.WithNoSecondClockNoCarThatGivesNoTimeIsShown` replaces a test that demanded the wrong car.
`GnssTimes.ACarWithoutThemIsShownOnlyWhileOursKeepUp` now begins with a passing car as its second clock, and asserts the same.
`GnssTimes.ASynchronisedClockLetsACarWithoutThemBeShownOnlyIfOursArePrompt` is new.

**Cost.** Without a synchronised clock, a leader of 0.5.0 is not shown until a car with GNSS time has been heard.
