# `sign` gave revoked keys a new credential

**Found by** a model that tested from outside, as keys-5.

**How it showed.** An old request was signed again after its car had had other keys, or after the list was lost. The revoked keys then watched another
car.

**Cause.** A request has no date, and the list keeps only one credential for each member.

**Fix.** `revoke` keeps the member's public keys in `revoked.csv`, and `sign` refuses those. If the chain has more revocations of a member than the
folder has keys for, as after 0.4.0 or a lost file, `sign` cannot tell, and refuses unless `--new-keys` names that member.

**What lost, and wrong guesses.** Asking for the option after every revocation would teach operators to add it without thought, and would break the
manual's procedure. Putting the keys into the chain would make every car pay for them over cellular.

**Cost.** There is one more file to back up. A member that was revoked twice under 0.4.0 needs the option.

**Test.** `Procedures.KeysThatWereRevokedLongAgoAreNeverSignedAgain` and `Procedures.AFolderThatDoesNotKnowWhichKeysWereRevokedAsks`. Both fail with
the program of 0.4.0.
