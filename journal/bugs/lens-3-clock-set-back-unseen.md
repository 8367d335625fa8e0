# A GNSS receiver that set its clock back at a standstill, or in a gap, had no position until the car restarted

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside, as lens-3. Our mend of [wire-1](wire-1-gpsd-dates-again.md) had caused it.

**How it showed.** The receiver's time went back by 1 s while the car stood, or in a gap of 5 to 9 s. The car never had a position again.

**Cause.** Such reports may also be held up by a second, and while that was in doubt they were all dropped. Nothing ended the doubt.

**Fix.** There is more evidence, and the doubt that remains is carried along.

- A date that has the reports of two fixes is a step, since no queue makes reports. That settles a standstill.
- The way driven now shows a step across a gap of up to 12 s. It shows a lag only across one of under 5 s, because a car that slows in a long gap looks the same.
- Otherwise, if just one second was lost, the fix is taken as fresh and marked as perhaps that much older. `CarAhead` then shows nothing while the nearest car
  is within the way that we could drive in that time. An offer has no room for the mark, so it has no position.

**Cost.** In that last case a leader that is under a second ahead is not shown, and the status says why. If the reports really are late by that
second, distances are too long by that way. Cars behind do not see this one as the car ahead.

**What lost, and wrong guesses.** Ending the doubt after 10 s brings dash-4 back, which showed the car behind. A quick answer from gpsd proves only that its
connection has no lag, and the car's own clock is often set from the same receiver. We first allowed up to 3 s, and reckoned the way at the fix's own speed. A model that
tested from outside (link-1) then had a car with late fixes set off from a light, and it was shown the car behind. The way now allows for speeding up at 4 m/s².
We also offered such positions, since others could only take the car to be further back. But that changes the order of cars, and a follower looked past its leader (link-6).
And ordinary drift between the two clocks moved the loss away from a whole second, which ended the position after minutes or hours ([link-7](link-7-drift-ended-the-position.md)). Drift is now followed.

**What is left.** A step of 2 to 9 s in a longer gap gives the same reports as a lag of that length, and so old a fix may be from before a turn. No later report tells them apart either: a steady lag shifts
every fix alike, as a step does. So any rule that gives a position in the one case gives a wrong one in the other. It still gives no
position, as `KnownBug.AClockThatIsSetBackByTwoSecondsInAGapGivesNoPosition` shows.

**Test.** `ReportAges.ADateThatHasTheReportsOfTwoFixes...`, `ReportAges.ASecondThatIsLostInAGap...`, `ReportAges.DriftDoesNotEnd...`, `OnDemand.APositionThatMayBeLate...`, the two `FixesThatMayBeLate...`, and with the real gpsd
`test_a_clock_that_is_set_back_in_a_gap_does_not_end_the_position`.
