# A receiver that set its clock back, or a lag that stood, put the car behind ahead

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside, as dash-2 and dash-4. Our mend of [cabin-2](cabin-2-late-gpsd-reports.md) had caused the first.

**How it showed.** When gpsd's time stepped back by 1 s, the car 20 m behind was shown as 5 m ahead for 7.6 s. Reports that stayed 1.5 s late did the
same from their tenth second on.

**Cause.** One guess served for both: a lag was a delay for 10 s, and a clock that was set back after that. So each was misread for part of the time.

**Fix.** The dates tell them apart, since no queue puts them out of order. A date that does not advance, and that comes about a second or more too
late, is a step, and changes no age. Any other lag is believed for as long as it lasts, and the allowance for drift no longer wears it away. Only a
lag that begins across a hole in the dates may be either. Then there is no position until it ends, or has stood for 10 s.

**What lost, and wrong guesses.** Comparing with the car's wall clock would trust a clock that is often set from the same receiver. A date that merely
repeats is no step, since gpsd reports one fix for each of the receiver's sentences.

**Cost.** A gpsd that stays over 2.5 s behind gives no position, and the status says so. A lag that is there from the first report, or that begins
across a hole and stands, is still not noticed, and one under 200 ms wears off.

[wire-1](wire-1-gpsd-dates-again.md) has since replaced the rules for repeats and holes.

**Test.** Those of `ReportAges`, and the tester's two cases.
