# `reconcile` added the rows under another month's heading

[One rule for rows that are no records](../rows-that-are-no-records.md) has since mended all of this.

**Found by** a model that tested from outside, as slate-4. Release 0.4.0 has it.

**How it showed.** The carrier's file had a heading row `2026-11,,` with undated rows beneath it, as a pivot table's export has. It agreed with January's bill, and the command exited 0.

**Cause.** A row that is no record was dropped before its cells were checked for dates.

**Fix.** Without `--date-column`, such a row is refused if any cell besides its usage reads as a date outside the period. Text that reads as no date, such as `Februar`,
is refused once a record follows it, unless the row is a total or repeats the header. So a footer's text needs no option.

**Cost.** A footer with the invoice's date, or a heading such as a region's name, now needs `--date-column`. Text in the SIMs' column counts only if it reads as a date,
because it may name an unused SIM. A month that is written there in an unknown form is therefore still passed over.

**Test.** `Reconcile.NoRowIsAddedUnaskedUnderAHeadingThatMayBeOfAnotherPeriod` failed before. `Reconcile.HeadingsOfThePeriodTotalsAndFootersNeedNoOption` has the files that must still be read.
