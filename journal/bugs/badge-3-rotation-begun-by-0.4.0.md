# Cars that missed a rotation which 0.4.0 had begun were not listed

**Found by** a model that tested from outside, as badge-3.

**How it showed.** Release 0.4.0 ran `rotate fleet` and `renew`, and this one ran `--finish`. A parked car was void, but `expiring` left it out, and no alert fired.

**Cause.** The list of 0.4.0 does not say when a member's last credential from the old key ends, and the missing column was read as zero.

**Fix.** In such a list, every credential before the listed one may be the old key's. A car is then void unless a relay has seen it with the listed credential, or with the
newest key. A list that 0.4.0 wrote also lacks the records that lead to the new key, so the changelog asks for one `renew`.

**Cost.** After a rotation under 0.4.0, a parked car that lacks the latest renewal is listed with `file` until it drives, even if its own credential is from the new key. That was too dear, and [latch-1](latch-1-sound-cars-called-void.md) narrowed the rule.

**Test.** `Procedures.ACarThatMissedARotationWhichAnEarlierReleaseBeganIsCalledVoid` failed before.
