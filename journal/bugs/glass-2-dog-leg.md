# A car that turned off was unwarned if its trail began ahead of us

**Found by** a model that tested the first fixes from outside, as glass-2.

**How it showed.** It was shown for 21 s, up to 68 m to the side.

**Cause.** That way of placing a car never looked at its trail's turns.

**Fix.** They count whenever the trail begins on our road.

**Cost.** A car that pulls out from the kerb at over 45° is warned of until we pass that place.

**Test.** The tester's case, and `Trail.ATurnCountsThoughTheTrailBeginsAheadOfUs`.
