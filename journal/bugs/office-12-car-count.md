# `status` miscounted cars after a replacement

**Found by** a model that tested from outside, as office-12.

**How it showed.** It gave 7 of 12 cars, without "at least".

**Cause.** The census ran while the ledger was catching up.

**Fix.** It waits for that, and the status says whether it has run.

**Test.** `test_status_counts_every_car_or_says_at_least_after_a_disk_is_replaced` in `test_closing`.
