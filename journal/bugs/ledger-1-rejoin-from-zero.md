# A car that rejoined a stream counted from zero

**Found by** a model that tested from outside (ledger-1).

**How it showed.** After 128 other legs, a second visit to a stream vanished from a sure bill: 11% of its bytes and half its frames.

**Cause.** Saved totals were trimmed, so one key began again at zero, and the ledger keeps the larger total.

**Fix.** Saved totals move to a second map, which reports do not scan, and come back when their leg does. They are forgotten only after 48 hours
without use, and never while their day is today.

**What lost, and wrong guesses.** A fresh writer for the second visit would have been billed twice, because the relay carries the count on under the
run's writer.

**Cost.** About 200 bytes of memory for each leg of the last two days.

**Test.** `Usage.ALegThatIsTakenUpAgainGoesOnFromItsSavedTotals`.
