# `expiring` listed a working car whose key file had been renewed for less time

**Found by** a model that tested from outside, as seal-7.

**How it showed.** After a rotation of the fleet's key with `renew . --days 30`, `expiring` said that a car needed the file, though it was driving.

**Cause.** It told a void credential by its date, and the ledger keeps only the latest date that a car has reported.

**Fix.** A relay knows which fleet key signed the credential of the car's session. For any key but the first, it enters the car's standing a second time, under that key.
A car that has such an entry for the newest key is not void, and expires when that entry says.

**Cost.** One more row for each car and rotation. The entry has the old format, and `expiring` of 0.4.0 takes it for the car's standing.

**What lost, and wrong guesses.** Making every credential of a new key outlast the old key's broke `renew . --days 30`. We had thought that the entry had no room
for the key, but half of its writer was unused.

**Test.** `Standings.ACarWhoseKeyFileWasRenewedForLessTimeUnderTheNewKeyIsNotListed`, and `test_a_key_file_that_a_new_fleet_key_renewed_for_less_time_is_not_called_void`.
