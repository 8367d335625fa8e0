# Some subtotals were still added to their records

**Found by** a model that tested from outside, as latch-6, in [the mend of chest-4](chest-4-subtotal-added-to-records.md).

**How it showed.** Cars were listed with twice their bytes if the carrier wrote the ICCID with its check digit, if every row's plan had the word Total, or if the row said `Total(MB)`.

**Cause.** The check looked SIMs up in its own way, and asked only whether any cell had the word.

**Fix.** Rows are grouped by the SIM as the file writes it, and by how many of their cells say total. [latch-7](latch-7-sound-files-refused.md) has the rule.

**Test.** `Reconcile.ASimsSubtotalIsNeverAddedToItsRecords` has these files, and failed with them before.
