# `recover` never told retired relays

**Found by** a model that tested from outside. It is epochs-5.

**How it showed.** A shard's majority needed a retired relay that had restarted beside a dead site. `recover` timed out, and the whole ledger stayed down.

**Cause.** `recover` and `status` asked only the sites that the city file lists as serving.

**Fix.** They also ask the retired ones, and count each that answers and still has shards.

**Test.** `test_commands_go_by_the_homes_while_those_are_retired_and_no_new_site_runs`.

**Cost.** A retired site whose address drops packets makes `status` wait for its timeout, until that site is revoked.
