# `reconcile` still added next month's rows unasked

**Found by** a model that tested from outside, as chest-3. It is what the mend of operator-8 had left.

**How it showed.** Under the heading `Session start`, 16 common forms of date were not noticed, and neither were Unix times under `--to`. February's rows hid a shortfall of
half a car's bytes, and the command said that all cars agreed.

**Cause.** A cell resembled a date only if it began with a form that could be read. Nearness was measured from the period's first day, which is in 1970 under `--to`.

**Fix.** `guess_date` knows no forms. It splits a cell into numbers and months' names, and tries each order of year, month and day. A column has dates if half of its cells with
digits have a guess, and the file is refused if a guess lies outside the period. That replaces both the old test and the one for bare numbers.

**Cost.** A column of invoice numbers such as `INV-2027-02-0042` needed `--date-column none` in January, until [latch-7](latch-7-sound-files-refused.md). Months' names are known only in English.

**What lost.** Refusing at the first cell with a guess would take one price such as `11.2027` for a month.

**Test.** [One rule](chest-3-no-guess-at-dates.md) has since replaced the guess. `Reconcile.NoRowIsAddedUnaskedThatAnyCellMayDateOutsideThePeriod` has the forms that failed before.
