# gpsd's late reports were taken for fresh

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside. It is cabin-2.

**How it showed.** After a stall of 4 s, the car 25 m behind was shown as 75 m ahead.

**Cause.** Every report had an age of zero.

**Fix.** Each is dated by its own time, against the report that came soonest. Of those that waited together only the newest is taken. A lag that
stood for 10 s was taken for a clock that was set back, until [dash-2](dash-2-gpsd-clock-set-back.md).

**Cost.** See dash-2.

**Test.** Those of `ReportAges`.
