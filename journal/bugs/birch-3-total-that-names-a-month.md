# `reconcile` passes over a total that names another month

[One rule for rows that are no records](../rows-that-are-no-records.md) has since mended all of this.

**Found by** a model that tested from outside, as birch-3. It is open, and release 0.4.0 has it too.

**How it shows.** A file had undated rows, and one row with `2026-11 Total`. It agreed with January's bill, and exited 0.

**Cause.** That cell is no date by itself, and cells that cannot be read are excused in a row that says "total".

**Not tried.** The cell could be read again without that word. It was found too late for a mend to be tested.

**Test.** `KnownBugOfReconcile.ATotalThatNamesAnotherMonthIsPassedOver` is an expected failure.
