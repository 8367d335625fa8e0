# A restart believed a reversed course

**Found by** a model that tested from outside. It is maple-2.

**How it showed.** A car that had backed up, and faced us, was shown as 32 m ahead once its program was restarted.

**Cause.** Before a car had moved, any steady heading was believed, as if from a compass. A receiver that holds its last course gives the same fixes.

**Fix.** That rule is gone. Only driving shows which way a car faces.

**Test.** `SlowTurns.ARestartBelievesNoCourseThatWasHeldAfterReversing`. Tests in which standing cars were shown demanded this bug, so their cars now drive, or first state a speed.

**Cost.** A car with a compass is treated like any other: after a start it is not shown, sees no car ahead, and has no heading in its offers and scenes, until it has driven. A bench must first give one fix with a speed of 8 m/s or more.

**What lost.** Keeping the doubt on disk misses a car that reversed while sidelink was off. Distrusting only gpsd misses programs that pass the same fixes on. Neither was built.
