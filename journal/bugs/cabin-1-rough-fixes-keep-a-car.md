# With rough fixes, a car three lanes over stayed the car ahead

**Found by** another model that tested from outside, as cabin-1.

**How it showed.** It was shown to the end of the run, 44 s later.

**Cause.** The benefit of the doubt had no bound.

**Fix.** It lasts 20 s at most, and only within a lane and two errors of us.

**Cost.** A leader whose error lasts longer than that is dropped.

**Test.** `Road.ALeaderThatStaysInAnotherLaneIsDroppedHoweverRoughTheFixesAreSaidToBe`.
