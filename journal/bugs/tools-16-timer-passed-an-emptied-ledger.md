# The timer exited 0 on an emptied ledger

**Found by** a model that tested from outside. It is tools-16.

**How it showed.** With every disk lost, `close --older-than 1` found no day due, and exited 0.

**Cause.** It looked at its stamps only for the days that it closed.

**Fix.** It ends by having the whole ledger [judged](../one-verdict.md), and exits 1 until the loss has its last day.

**Test.** `test_a_loss_that_only_this_machine_has_seen_is_told_by_status_the_timer_and_a_backup`.
