# `reconcile` added rows whose dates were bare numbers

**Found by** a model that tested from outside, as seal-4, and by another as desk-12. This is the part that [the first mend](seal-4-and-9-date-headings.md) left. That a
column could count twice was one of its leads.

**How it showed.** With Unix times under the heading `start`, rows of other months were added without a word. `--usage-columns bytes,bytes` doubled
every amount.

**Cause.** A number was suspected only by its heading, and no list of headings is whole. Columns were looked up one at a time.

**Fix.** The cells decide. A column has dates if every cell reads as one within two years of the period, in one form: Unix time in any thousandth of a
second, a spreadsheet's day, `202704` or `20270421`. If one lies outside the period, the file is refused and the message gives the way out. The short
forms need two different values, since an invoice's number looks the same. A column that the options name twice is refused.

**What lost, and wrong guesses.** Demanding `--date-column` whenever a SIM has several rows would be sure, but breaks every script whose carrier
splits rows by network or direction. A date in a form that no calendar has, under a heading that does not name dates, cannot be told from any other
number.

**Cost.** A column of amounts that all lie between 1.75 and 1.87 thousand million is refused until `--date-column none` is given.

**Test.** `Reconcile.ADateThatIsABareNumberIsNeverAddedUnaskedUnderAnyHeading` and `Reconcile.NoColumnCountsTwice`, both seen to fail without the fix.

[One rule](chest-3-no-guess-at-dates.md) has since replaced the guess at dates, and `Reconcile.NoRowIsAddedUnaskedThatAnyCellMayDateOutsideThePeriod` the first of those tests.
