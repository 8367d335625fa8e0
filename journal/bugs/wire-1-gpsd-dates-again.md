# A step across a short loss of fix, or a lag between two reports of one fix, put the car behind ahead

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside, as wire-1 and wire-2. Our mend of [dash-2](dash-2-gpsd-clock-set-back.md) had caused both.

**How it showed.** The car 20 m behind was shown as 5 to 20 m ahead, without end.

**Cause.** We still guessed. A step that a hole in the dates hid was taken for a lag, and a repeat that was held up for a step.

**Fix.** Repeats say nothing of time. Any sudden loss of 750 ms or more is a step only if the date went back, or if the way driven between the two
fixes took that much longer. It is a lag only if that way fits the dates. Otherwise there is no position until the reports catch up.

**Cost.** A clock that is set back at under 8 m/s, by no more than the time since its last fix, gives no position until the car restarts, and the
status says so. After over 10 s without a fix the source is taken as new, so a lag that begins just then and stands is not noticed, like one that is
there from the start. [lens-3](lens-3-clock-set-back-unseen.md) has since lifted most of the first cost.

**Test.** Those of `ReportAges`, and the tester's cases.
