# A rotation from a backup voided every relay

**Found by** a model that tested from outside. It is sable-2.

**How it showed.** A backup from before `rotate relay` was applied with `--overwrite`. Every step of `rotate fleet` then exited 0, and afterwards no relay was accepted.

**Cause.** The fix of changes-10 takes the relays' keys into the city file, but not their credentials into the list. So `renew` passed over them, and so did the check in `--finish`.

**Fix.** `rotate fleet --finish` refuses while the city file has later keys for a relay than the list has, and says how to renew that relay's key file.

**Test.** `test_a_backup_takes_the_keys_that_the_relays_have_had_since`. The tester's case, which failed before, now holds with its control.

**Cost.** The operator copies each such key file back. Until then `renew` still passes over the relay, which is suspects-17.
