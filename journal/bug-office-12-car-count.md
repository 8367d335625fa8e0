# `status` miscounted cars after a replacement

**Found by** a model that tested from outside, as office-12.

**How it showed.** It gave 7 of 12 cars, without "at least".

**Cause.** The census ran while the ledger was catching up.

**Fix.** It waits for that, and the status says whether it has run.

**Test.** Only the tester's script.
