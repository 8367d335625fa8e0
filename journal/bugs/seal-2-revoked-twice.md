# `sign` took one revoked key, written twice, for two

**Found by** a model that tested from outside, as seal-2.

**How it showed.** The list went back to an older copy, and the car was revoked again. Its newer keys, which that voided too, were then signed without
a question.

**Cause.** [keys-5](keys-5-sign-revives.md) compared the lines of `revoked.csv` with the number of revocations, and a line was written for each,
even for the same keys.

**Fix.** Only different keys count.

**What lost, and wrong guesses.** **Left open:** if the list is lost and the car is then signed with other keys, the folder never knew of the first
ones, and signs them after a revocation. Refusing every request of a member that was ever revoked would mend that, at the price that keys-5 gives.
That was [mended later](seal-2-lost-list.md).

**Cost.** A member that is revoked twice with the same keys needs `--new-keys`.

**Test.** `Procedures.KeysThatAnOlderListLackedWhenTheyWereRevokedAreNotSignedUnasked`, seen to fail without the fix.
