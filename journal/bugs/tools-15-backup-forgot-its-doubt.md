# A backup forgot its doubt

**Found by** a model that tested from outside. It is tools-15.

**How it showed.** Beside a damaged `stamps-seen`, a backup of an emptied ledger exited 1. A bill from that file was a sure 0.

**Cause.** Only a missing stamp was written into the file, and no other reason for doubt.

**Fix.** Whatever the [verdict](../one-verdict.md) does not vouch for is kept in the file. Every bill from it, and its restore, then give that reason and exit 1.

**Test.** `test_a_loss_that_only_this_machine_has_seen_is_told_by_status_the_timer_and_a_backup`.
