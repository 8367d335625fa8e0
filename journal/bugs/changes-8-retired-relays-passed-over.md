# `apply` passed over retired relays

**Found by** a model that tested from outside. It is changes-8.

**How it showed.** It exited 0 while a retired relay served a revoked car. As tools-8, a change of sites never ended for the same reason.

**Cause.** It went through the listed sites only.

**Fix.** Retired relays are served and counted until they are revoked.

**Test.** `NewSite` in `test_apply.py` counts four relays after a retirement.

**Cost.** `apply` exits 1 between stopping a retired relay and revoking it.
