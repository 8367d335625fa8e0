# Cars of 0.5.0 missed a backup's revocation

**Found by** a model that tested from outside. It is changes-12.

**How it showed.** A revoked viewer kept the picture, though every relay had the record.

**Cause.** Those cars take one record of each number, and only `--overwrite` repeated the others.

**Fix.** A refused `apply` repeats them too, with the same code.

**Test.** `test_a_backups_revocation_gets_a_number_of_its_own` in `test_apply_verdicts.py`.

**Cost.** One more record for each that shares its number.
