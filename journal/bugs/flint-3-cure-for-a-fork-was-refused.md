# The manual's cure for a fork was refused if a rotation had been dropped

**Found by** a model that tested from outside, as flint-3, in our mend of [ember-6](ember-6-fork-with-a-rotation.md).

**How it showed.** The manual said to rotate the relay's key again. The command refused, since the key file did not match the city file, and named no way out.

**Cause.** The refusal is right, because the key that the kept city file names is gone, and so there can be no overlap. The manual's step was wrong.

**Fix.** The manual and the refusal say to revoke that relay, and then to give it new keys. The tester's script holds with those steps, whichever chain has the rotation.

**Cost.** That relay serves no car until the car has the new city file.

**Test.** `Procedures.ARelayWhoseFinishedRotationWasDroppedIsToldToBeRevoked` failed before, on the message.
