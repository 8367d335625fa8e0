# Drift at a light was taken for a shunt

**Found by** a model that tested the first fixes from outside, as glass-3. Our fix of K4 had caused it.

**How it showed.** With fixes that had no speed, the view went after 1.3 m of drift.

**Cause.** Any 2.5 m back counted, and the smoothed position overshoots at a stop.

**Fix.** The smoothed and the raw position must agree, and 0.25 m/s of drift is allowed.

**Cost.** A shorter or slower shunt goes unseen.

**Test.** The tester's case, and `OwnFixes.PositionsThatDriftAtALightAreNoShunt`.
