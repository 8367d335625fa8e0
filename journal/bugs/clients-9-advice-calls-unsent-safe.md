# The advice called frames safe that had not been sent

**Found by** a model that tested from outside. It is clients-9.

**How it showed.** In 36 of 2,977 advices, the nearest safe frame never reached the viewer.

**Cause.** The bits counted from the last frame on the air, and the caller counts from the last that it gave.

**Fix.** They are shifted by the frames that still wait.

**Cost.** None.

**Test.** `ReferenceState.AFrameThatStillWaitsForTheAirIsNotSafe` checks the shift. No test of the project has the whole scene.
