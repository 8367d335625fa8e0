# A car with no positions was shown after we had passed it

**Found by** another model that tested from outside, as cabin-9.

**How it showed.** It was labelled 30 m ahead while it was 28 m behind.

**Cause.** Its braking was bounded at 2 m/s².

**Fix.** The bound is 8 m/s², down to a stop.

**Cost.** In a burst, the view of a car 40 m ahead goes when its position is 3.2 s old, in place of 6.

**Test.** `Road.ALeaderWithoutPositionsIsNotShownOnceItCouldHaveBrakedPastUs`.
