# A car in a three-point turn was shown as ahead

**Found by** a model that tested from outside. It is maple-1.

**How it showed.** It crept through 80 degrees, reversed through 80 more at 2 m/s, and was shown facing us for as long as it stood.

**Cause.** The [slow leg went unseen](maple-3-turn-at-walking-pace.md), so the reversing course was near enough to the old heading to pass for forward. A doubt also ended when a reversing course came round to that heading.

**Fix.** A course after walking pace must be within 70 degrees of the way that the car faces. A car that moves across that way while in doubt has no known way any more.

**Test.** `SlowTurns.TheReverseLegOfAThreePointTurnDoesNotPassForForward`, and `SlowTurns.NoShuntingLeavesAWrongHeading`, which draws 3,000 shunts of five legs.

**Cost.** After reversing round a bend, a car is not shown, and sees none, until it has gone 20 m and reached 16 km/h, has reached 29 km/h, or has gone 200 m.

**Wrong guesses.** We first dropped the followed heading whenever a chord ended a doubt. A chord lags in a turn, and one of the drawn shunts was then 56 degrees off.
