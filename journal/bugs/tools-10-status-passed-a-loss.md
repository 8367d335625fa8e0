# `status` said nothing of a loss

**Found by** a model that tested from outside. It is tools-10.

**How it showed.** Two of three disks were lost, and bills exited 1. `status` showed three ready relays, and exited 0.

**Cause.** It asked the relays only how they were.

**Fix.** It also has the ledger [judged](../one-verdict.md), and prints what a bill would warn of. It exits 1 until a loss that the relays have
recorded has its last day.

**Test.** `test_a_loss_that_only_this_machine_has_seen_is_told_by_status_the_timer_and_a_backup`.
