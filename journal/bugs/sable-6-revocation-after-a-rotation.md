# A refused `apply` held back a revocation that followed `rotate fleet`

**Found by** a model that tested from outside. It is sable-6. The fix of changes-3 caused its form with a backup.

**How it showed.** `apply` said that 0 of 3 relays had the revocations, and the revoked operator read bills.

**Cause.** Only the new key had signed the revocation, and a refused folder must not deliver that key.

**Fix.** `fleet.key` keeps the earlier keys until the rotation is finished. `revocations_for` signs the revocations again with the key that each relay knows. Each stand-in has the number of the record that adds the new key, so relays drop it as needless once the folder is accepted. Delivering the key's record would have brought changes-3 back.

**Test.** `test_a_revocation_after_a_rotation_passes_a_mistyped_file`, and `KeyCommands.TheEarlierFleetKeysAreKeptUntilTheRotationIsFinished`. The expected failure looked for its words on the wrong output, so it now reads the standard one.

**Cost.** `fleet.key` holds the old secret for as long as that key is in force. By the code, a car of 0.5.0 that takes a stand-in misses the new key, and needs the city file. A rotation that 0.6.0 began has kept no earlier key.
