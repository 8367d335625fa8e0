# A turn at walking pace got no warning

**Found by** a model that tested from outside. It is maple-3.

**How it showed.** The leader crept 75 degrees round a corner, and its side street was shown as the road ahead without end.

**Cause.** Under 1.5 m/s, headings could only cast doubt, and only after 3 m beyond 45 degrees.

**Fix.** They are followed, in either gear, by at most 20 degrees for each metre, which is more than a car can steer. The result counts once it is 12 degrees from the last course. A heading that repeats exactly is taken as held.

**Test.** `SlowTurns.ATurnAtWalkingPaceIsFollowed`. The honest cases are `AJamKeepsItsHeadingRoundCornersAndThroughRoughCourses` and `ACourseThatIsHeldAtWalkingPaceDoesNotOutvoteThePositions`.

**Cost.** In a jam, rough courses can now move a car's heading, which then states an error of 12 degrees. No real receiver was tried. Fixes that lack a speed or a heading are judged as before, by their positions.
