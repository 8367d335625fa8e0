# Sound parked cars were listed as void after an upgrade

**Found by** a model that tested from outside, as latch-1. [The mend of badge-3](badge-3-rotation-begun-by-0.4.0.md) had caused it.

**How it showed.** A fleet had finished a rotation under 0.4.0, and renewed since. Every car that had not driven since that renewal was listed with `file`, and raised the alert.

**Cause.** Any credential before the listed one was taken for the old key's, however long ago the rotation had been. We had written that cost down and accepted it, which was wrong, since
it hides the void cars among the sound ones.

**Fix.** That guess is made only if the rotation is still under way when the list of 0.4.0 is first opened.

**What is left.** After a rotation that 0.4.0 finished, neither its list nor its relays' records say which key signed the credential that a parked car holds. A void car and a sound one
look the same, so both go unlisted, as they did in 0.4.0. The void one gets no service, and needs the list.

**Test.** `Procedures.ACarThatCameThroughAnEarlierReleasesRotationIsNotCalledVoid` failed before. `KnownBugOfProcedures.ACarThatMissedARotationWhichAnEarlierReleaseFinishedIsNotCalledVoid` shows the rest.

**Since then.** `expiring` lists both kinds of car as `unknown`, until a relay has seen the car use a key in force, or it holds the listed credential.
