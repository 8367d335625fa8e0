# A relay whose data disk hung took no more reloads

**Found by** a model that tested from outside, as badge-1. Release 0.4.0 did not have it.

**How it showed.** While a relay's data folder was frozen, it took one reload at most, and none after an undated attach. It went on serving a revoked car, and logged nothing.

**Cause.** Reloads shared a thread with two writes that this release had added to that folder, `city-in-use.toml` and `answered`. Two reads of the ledger were on it too.
A car had the same mistake: it tried again to read its stored renewal on the thread of its reloads.

**Fix.** Nothing that touches the data folder runs on the thread of reloads. A relay has a second thread for it, and a car uses the one that writes its state. The tester's
case now holds.

**Cost.** A relay has one more thread. While its disk hangs, its `city-in-use.toml` lacks the newest revocations, as it did before.

**What lost.** A new thread for each of the car's tries would throw on the car's loop when no thread can be started.

**Test.** `test_a_relay_whose_data_disk_hangs_takes_one_revocation_after_another` and `test_a_car_reloads_while_a_second_try_to_read_its_renewal_hangs` both failed before.
