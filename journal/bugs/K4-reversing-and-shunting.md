# A car that reversed or shunted was taken to face the wrong way

**Found by** the project's check from outside, in its scene `ahead`, and listed as K4. J18 is the same rules' rate of failure in noise.

**How it showed.** A car whose first move was in reverse was shown as the car ahead.

**Cause.** The first course was believed, and 20 m at 18 km/h proved a forward gear. Positions alone cast no doubt on a shunt.

**Fix.** A first course needs 29 km/h, or 20 m at 16 km/h, or 200 m, or a compass that agreed at rest. An opposite course needs 20 m at 29 km/h, or
200 m. Backing by over 2.5 m and five times the scatter casts doubt. Two cars that seem abreast in our lane are both withheld.

Two cases stay, as expected failures in `car_ahead_test.cpp`. In each the fixes are, value for value, those of a drive in which the car must be shown.
A car in the next lane whose error is one lane's width gives the fixes of a car in ours. A source that hangs at a standstill gives those of a
receiver that holds its position while the car stands.

**Cost.** A car that starts in a jam, with no compass, has no car ahead and is none for up to 200 m. The rate of failure in noise (J18) is
[unchanged](pictures-1-turn-in-a-gap.md).

**Test.** `OwnFixes.ASlowFirstMoveMayBeInReverseUntilItHasGoneFar`, `OwnFixes.PositionsAloneShowAShuntThatEndsWhereItBegan`, and `outside.ahead`,
which excuses no story now.
