# Every guess at dates left `reconcile` a form that it missed

**Found by** a model that tested from outside, as the rest of [chest-3](chest-3-dates-in-other-forms.md) and [latch-5](latch-5-ranges-of-dates.md).

**How it showed.** Under a heading that names no date, other months' rows were still added unasked if they were dated `8. Okt 2026`, `08022027` or `46426,43`, or if a column mixed days with stamps.

**Cause.** A cell was taken for no date unless it looked like one. No such test can be whole: `46426,43` is also a price, and `Februar` has no digit. Each wider guess also [refused sound files](latch-7-sound-files-refused.md).

**Fix.** A cell now has to show that it is harmless. Without `--date-column`, every cell besides the SIM and its usage must be empty, or read as a date within the period. Otherwise the file is refused, and the
message asks for the column, or `none`. With no period, nothing is asked. The guesses at forms, the list of headings and the counts for each column are deleted.

**What lost.**

- Asking only when a SIM has several rows would pass a single row for `2027-01-15 - 2027-02-14`, which is latch-5.
- Taking a column of readable dates for the date column would pass a file with an invoice's date in January and sessions in `8. Okt 2026`.
- Passing cells with no digit would add `Januar` to `Februar`. It would spare few files, since most have a price or a telephone number.

**Cost.** A script whose file has any other column, such as a plan or a price, exits 2 until it gives `--date-column`. That includes the file of latch-7 with IP addresses. The changelog has the step.
Whoever gives `none` for a file of several months still gets them all.

**Test.** `Reconcile.NoRowIsAddedUnaskedThatAnyCellMayDateOutsideThePeriod` failed before. It has the forms of the three tests of the guess, which it replaces, under each kind of heading.
`Reconcile.OtherColumnsNeedTheDateColumnOrNone` pins the cost, and `Reconcile.NoDateColumnIsAskedForWhereItCouldChangeNothing` its limits.
