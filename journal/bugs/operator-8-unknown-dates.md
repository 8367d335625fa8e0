# `reconcile` added rows whose dates it could not read

**Found by** a model that tested from outside, as operator-8.

**How it showed.** A February row dated `2027-02-21 12:00:00 CET`, `Feb-27` or `202702` was added to January without a word. `01.12.2027` was 1
December even with `--date-order mdy`. A column `to` that stood twice in `sims.csv` was ignored.

**Cause.** A cell with no reading was taken for no date, the forms with points had no order, and any error in finding a column was taken for its
absence.

**Fix.** A cell that has a digit and no reading is refused if its heading names dates, if its column has had a date, or if it begins like one. A
column that is named for dates is checked in every row, and not only if one of its first 100 had a date. The given order holds for points too. A
doubled column is refused.

**What lost, and wrong guesses.** Refusing every column with "dat" in its name would refuse `data_up`. Without `--date-order`, a date with points is
still day first, which is how every country that writes points reads it.

**Cost.** Such files need `--date-column`, or their dates rewritten.

**Test.** `Reconcile.ADateOfAnUnknownFormIsNeverAddedUnasked`, `Reconcile.TheOrderThatIsGivenHoldsForDatesWithPoints` and
`Reconcile.BadFilesGetTheLineAndTheCause`, seen to fail on the old sources.

[One rule](chest-3-no-guess-at-dates.md) has since replaced the guess at dates, and `Reconcile.NoRowIsAddedUnaskedThatAnyCellMayDateOutsideThePeriod` the first of those tests.
