# `revoke` could void nothing, and say that it had

**Found by** a model that tested from outside, as ember-5. Release 0.4.0 has it too.

**How it showed.** An operator revoked the wrong car, enrolled car 3, and undid the slip by going back to the relays' city file. `revoke car 3` then exited 0, as did `status`, and car 3 went on watching.

**Cause.** A credential's serial is the length of the chain when it was made, and a revocation voids the serials up to the present length. After the chain had gone back, car 3's was higher.

**Fix.** `revoke` first lengthens the chain with empty records, up to the serial of the member's listed credential and that of its key file in the folder. Only a credential that the fleet has signed counts, so a damaged
line adds no records. The tester's script now holds, also with `--cure`.

**What lost.** A higher serial in the record alone would also void the keys that the member is given next.

**Cost.** Cars fetch those empty records, after such a slip only. Revoking 100,000 ids, of which 5,000 have key files, took 2 s on a busy machine, where it took 0.5 s. The folder cannot help if it has neither the credential nor
the key file, as when a car made its own keys and the whole folder was put back from before they were signed. Each further `revoke` then reaches one serial higher.

**Test.** `Procedures.ARevocationVoidsKeysThatWereMadeUnderACityFileThatWasThenDropped` and `Procedures.SoItDoesIfTheListsWentBackTooAndOnlyAKeyFileIsLeft` failed before.
`KnownBugOfProcedures.KeysThatAFolderFromABackupNeverSawOutliveTheirRevocation` is expected to fail.

**Since then.** [Revocations that stand alone](../revocations-stand-alone.md) have replaced this mend, and ended the bug.
