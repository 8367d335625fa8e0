# A lost list made the fleet's folder forget the cars that had made their own keys

**Found by** a model that tested from outside, as seal-2. This is the part that [the first mend](seal-2-revoked-twice.md) left.

**How it showed.** `credentials.csv` was lost, the car was signed with other keys and revoked, and `sign` then took its first keys again. Such cars
were also never renewed after the loss.

**Cause.** The list was the folder's only record of keys that have no key file there, and it is the one file that operators copy about and overwrite.

**Fix.** `known-keys.csv` replaces `revoked.csv`, which no release had. It holds the revoked keys and a copy of the list, is written in the same
change, and is read before the list. So a list that is lost, older or replaced by another file is made whole by the next command.

**What lost, and wrong guesses.** A mark that says that the list was once lost would only make `sign` ask, and cannot see a list that went back to an
older copy. A date in the request is worth nothing, since a thief can sign it. If the whole folder goes back to a backup, nothing in it can know of
later keys, which is why the manual asks for a backup after every change.

**Cost.** Each key command writes and reads the list twice.

**Test.** `Procedures.KeysThatALostListHadAreNotSignedAfterTheirMemberIsRevoked` and
`Procedures.ACarWithItsOwnKeysIsRenewedAfterTheListGaveWayToAnotherFile` run the real program, and were seen to fail without the fix. The first was
the expected failure; its second `sign` is now refused, so it asserts that too. Four tests of lost or older lists now remove the new file as well, so
that they still reach the code that they were written for.
