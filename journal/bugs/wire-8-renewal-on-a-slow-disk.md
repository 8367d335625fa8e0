# A renewed car with a slow disk said that it had expired

**Found by** a model that tested from outside, as wire-8. The mend that starts a car whose disk hangs brought it.

**How it showed.** A car that lives on a renewal that it fetched exited at its start if its data folder took 3 s to answer.

**Cause.** No answer within 2 s counted as no renewal.

**Fix.** A car waits for the disk if it has no good credential without it.

**What lost, and wrong guesses.** Starting without a credential and taking it in later would need a new state of the car. One lead is left, and was
not tried: a car whose own files predate a finished rotation believes its old credential good, and so needs a reload after such a start.

**Cost.** Such a car does not start while its disk hangs, as in 0.4.0.

**Test.** `Procedures.ACarThatLivesOnItsRenewalWaitsForASlowDisk`, seen to fail without the fix. The tester's script holds.
