# After a recorded loss, `backup` and the timer exited 0

**Found by** a model that tested from outside. It is quartz-3.

**How it showed.** Two of three disks were lost. That night's backup had 18,671 of 37,798 bytes, and the timer closed the day before anyone had restored it.

**Cause.** A doubt that the ledger itself carries was no reason to stop, or even to warn.

**Fix.** While a loss has no last day, a whole backup exits 1. Unless an operator has accepted that loss, no period is closed or backed up.

**Test.** `test_a_day_that_some_shards_have_lost_is_neither_closed_again_nor_backed_up_as_whole`.

**Cost.** No day is closed until `doubt` has been run.
