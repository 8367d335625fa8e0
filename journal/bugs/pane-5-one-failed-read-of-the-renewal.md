# One failed read of its renewal kept a car from starting

**Found by** a model that tested from outside, as pane-5. The mend of link-4 had left it.

**How it showed.** A car whose key file was void, and whose stored renewal was good, exited after one EIO, and asked for a new list.

**Cause.** The read was tried again only once the car was running.

**Fix.** The renewal is read up to three times, as the state file is. If all fail and the car has no other credential, the error begins with that cause.

**Cost.** None.

**Test.** The end of `test_a_renewal_and_a_new_fleet_key` failed before. `Procedures.ARenewalThatCouldNotBeReadIsNotGivenUp` checks the error.
