# A relay whose disk hung did not stop

**Found by** a model that tested from outside, as a lead beside badge-1.

**How it showed.** Such a relay had handed its cars over, and was still running 15 s after SIGTERM. The manual says 5 s.

**Cause.** It waited for the threads that write to the disk, with no deadline. Cars had got one, and relays had not.

**Fix.** It exits 4.9 s after the signal, whatever is left. The ledger survives that as it does a kill.

**What is left.** The kernel ends no process while one of its threads is in a wait that cannot be interrupted, as under `fsfreeze`. No program can change that.

**Cost.** A relay whose handover took its full 4.5 s has only 0.4 s to close its file, and otherwise recovers it at the next start.

**Test.** `test_such_a_relay_still_stops_in_time` failed before.
