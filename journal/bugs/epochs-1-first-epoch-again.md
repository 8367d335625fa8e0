# The first epoch came back to life after a growth

**Found by** a model that tested from outside. It is epochs-1.

**How it showed.** Of three old relays, one missed the growth and two were put back. While the six new ones were down, a bill exited 0 with 4,268 of 14,703 bytes.

**Cause.** The delivered city went back with the disks. Only the operator and the cars knew of it, and neither was heeded.

**Fix.** A command with the later city believes no relay that has restarted without it. Such a relay acknowledges nothing to a car that has it, and stops once it is given it. See [ended epochs](../ledger-ended-epochs.md), which also says what is left.

**Test.** `ThreeThatForgot.*`, `LaterCity.*`, and `test_snapshots.py`.

**Cost.** If most relays of a small fleet restart between `site add` and the new relays' start, bills wait for those. Cars with a city file past version 1 ask their relay one question in each session, as they did once a fleet had applied anything.
