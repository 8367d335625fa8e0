# A car refused a key file from a fleet key that it had learnt

**Found by** a model that tested from outside, as badge-2. Release 0.4.0 has it too.

**How it showed.** After `rotate fleet`, a driving car was given a key file from `renew FILE` or `enrol`. It refused the reload, and then did not start, with "not signed by the fleet".

**Cause.** The key file was judged by the city file, the list and the stored renewal. The records that the car had learnt on the road were applied only afterwards.

**Fix.** When a credential names a fleet key that is not known, a starting car applies the records in its state file. A reload starts from those that it runs with. If that key is still
unknown, as on a parked car, the error asks for the list or the newest city file.

**Cost.** Such a start reads the state file twice, and waits for up to 2 s for it.

**What lost.** Records in the key file would serve a parked car too, but 0.4.0 refuses a key file with an unknown key. Applying the learnt records at every start would put
a read of the data disk before every start.

**Test.** `test_a_car_that_has_learnt_a_new_fleet_key_takes_a_key_file_that_it_signed` and `Procedures.AKeyFileFromAFleetKeyThatTheCarDoesNotKnowAsksForTheList` failed before.
