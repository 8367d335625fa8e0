# Deleting the signature got an altered city file accepted

**Found by** a model that tested from outside. It is suspects-6.

**How it showed.** Members with key files of 0.5.0 took another key and another address.

**Cause.** Only the key file could demand a signature.

**Fix.** A member that has used a signed file notes that in memory and in its data folder. A relay that has had a delivery uses that in place of an unsigned file, and refuses a newer unsigned one.

**Test.** `SignedCity.AMemberThatHasUsedASignedFileTakesNoUnsignedOne`, and `test_members_with_old_key_files_remember_that_the_city_was_signed` in `test_apply_verdicts.py`.

**Cost.** A member with an unsigned file does not start while its data folder hangs. The note goes with a lost data folder.
