# A refused `apply` replaced the fleet's key

**Found by** a model that tested from outside. It is changes-3.

**How it showed.** After `rotate fleet` in an old copy, the right folder could deliver nothing.

**Cause.** The refusal handed over all records.

**Fix.** `hand_over_revocations` leaves out changes of keys.

**Test.** `test_a_refused_folder_changes_no_fleet_key` in `test_apply_verdicts.py`.

**Cost.** A revocation that an undelivered key had signed waited until the folder was accepted, which is [sable-6](sable-6-revocation-after-a-rotation.md).
