# A relay never learnt a revocation in a fleet that copies files

**Found by** a model that tested from outside. It is suspects-11.

**How it showed.** It served revoked members long after its cut had healed.

**Cause.** Relays visited each other only after a delivery.

**Fix.** Every relay visits from its start, and passes on new records at once, however they came.

**Test.** `test_one_that_no_file_reached_learns_from_peers_in_a_fleet_that_only_copies`.

**Cost.** One connection every 2 s from each relay of such a fleet.
