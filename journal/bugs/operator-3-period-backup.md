# A period's backup lacked its adjustments

**Found by** a model that tested from outside, as operator-3.

**How it showed.** It gave 144,364 bytes where the relays gave 153,609.

**Cause.** Entries were picked by their own day.

**Fix.** The backup holds the late and undated entries that are due in the period, for a restore, and states their lines, for reading. It records its
period, and a bill of it is narrowed to that. Copying the statements that they are judged against lost, since a part of a statement would then be
restored as if it were whole.

**Test.** `Restoring.APeriodsBackupHasItsAdjustmentsForReadingAndForRestoring`.
