# After a rotation, the key commands refused the fleet's own members

**Found by** a model that tested from outside, as keys-8.

**How it showed.** `renew .` refused every key file, and a lost list was made anew with nobody in it. `--finish` before `renew` voided the whole fleet
with exit code 0, and no command could undo it.

**Cause.** The commands asked only whether a key in force had signed the credential in hand, and `--finish` did not read the list.

**Fix.** `--finish` refuses while a listed member has only the old key's signature, and names those members. The fleet's own list and folder vouch for
keys even if a retired key signed them, so `renew` also mends a fleet that 0.4.0 voided. `sign` signs anew when the listed credential is from an old
key or has expired.

**What lost, and wrong guesses.** Accepting any file that a retired key signed would renew what a thief of that key had made. So a file from elsewhere
must have its keys in the list.

**Cost.** None.

**Test.** `Procedures.ARotationDoesNotFinishWhileItWouldShutMembersOut`, `Procedures.KeyFilesAreRenewedAndListedAfterARotation` and
`Procedures.AFleetThatAnEarlierReleaseVoidedIsRenewed` fail with the program of 0.4.0. `KeyCommands.TheFleetKeyRotatesEvenIfTheCommandDiesHalfWay`
used to assert that `--finish` shuts a member out, and now renews first.
