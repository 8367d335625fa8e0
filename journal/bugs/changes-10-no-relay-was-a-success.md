# `apply` exited 0 with "0 of 0 relays"

**Found by** a model that tested from outside. It is changes-10.

**How it showed.** After `--overwrite` from before a rotation of the relays' keys, nothing was ever delivered.

**Cause.** The folder took in the revocations of its own sites' keys, and left those sites out in silence.

**Fix.** `--overwrite` takes the newer keys from the relays' signed slips. A site that is left out is named, one that answers with a good key counts, and no relay at all is a failure.

**Test.** `test_a_backup_takes_the_keys_that_the_relays_have_had_since` in `test_apply_verdicts.py`.

**Cost.** None.
