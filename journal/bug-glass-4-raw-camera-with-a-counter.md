# A frozen uncompressed camera that printed a counter had no warning

**Found by** a model that tested the first fixes from outside, as glass-4.

**How it showed.** It was shown without end.

**Cause.** Only a compressing camera's still picture was warned of.

**Fix.** So is any still picture that has no fresh noise. It is withheld only once the car moves, so the tester's case, which asks for that at a
standstill, still fails.

**Cost.** A standing camera that filters all its noise out is warned of.

**Test.** `StillDetector.AFrozenSensorIsSeenThroughItsEncodersRefinements` checks the lack of noise.
