# A period's backup dropped its bill's doubt

**Found by** a model that tested from outside, as books-5.

**How it showed.** The relays' bill exited 1, and the backup's 0.

**Cause.** The backup stated what was due, but not what was unsettled.

**Fix.** It states both.

**Test.** `TwoHistories.AnAdjustmentThatRepeatsBytesPutsItsOwnDayInDoubt`.
