# `reconcile` missed a range of dates, and stamps among zeros

**Found by** a model that tested from outside, as latch-5. [The mend of chest-3](chest-3-dates-in-other-forms.md) had caused it.

**How it showed.** `2027-01-15 - 2027-02-14` passed for January. So did February's `20270214101500`, if another row had `0` there.

**Cause.** The guess stopped at a cell's first date. A stamp counted as a bare number, all of whose column must be dates.

**Fix.** Every date in a cell is guessed at. Half of a column is enough for stamps, as it is for written dates.

**What was still missed.** Months' names in other languages, `08022027`, and a spreadsheet's day with a decimal comma. [One rule](chest-3-no-guess-at-dates.md) has since replaced the guess.

**Test.** `Reconcile.NoRowIsAddedUnaskedThatAnyCellMayDateOutsideThePeriod` has these forms.
