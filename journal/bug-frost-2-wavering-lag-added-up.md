# A lag of gpsd's reports that wavered added up

**Found by** a model that tested from outside, as frost-2. Our mend of [pane-3](bug-pane-3-drift-on-a-standing-lag.md) had caused it.

**How it showed.** With exact clocks, a lag of 0.3 s rose by 45 ms now and then, and came back in two steps. A car at 40 m was said to be at 43 m after four minutes.

**Cause.** Each rise became the new level at once, and the small steps back were then cancelled as drift.

**Fix.** A change is a new level only once it has lasted two minutes. Until then nothing is taken for drift. The tester's script now gives 40 m throughout, and pane-3's still holds.

**What lost.** Allowing only 100 ppm would slow the creep, but not end it, and would bring pane-3 back for a worse clock.

**Cost.** The drift of those two minutes stays in the age, which is 6 ms at 50 ppm. A lag that keeps each level for over two minutes, and returns in steps of under 30 ms, could still add up, by its height each time.

**Test.** `ReportAges.ALagThatWaversDoesNotAddUp` failed before.
