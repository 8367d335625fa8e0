# A starved encoder's refinements passed for movement

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested the first fixes from outside, as glass-7.

**How it showed.** A frozen road was shown for a quarter of most seconds.

**Cause.** A coarse key frame and its refinements made four new pictures.

**Fix.** Movement now takes ten.

**Cost.** Video resumes a third of a second after the picture moves.

**Test.** The tester's case, and `StillDetector.ALoopIsStillAndATickingClockDoesNotHideIt` for the count.
