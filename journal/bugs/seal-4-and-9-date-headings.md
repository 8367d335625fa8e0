# `reconcile` missed some headings of dates, and refused some good input

**Found by** a model that tested from outside, as seal-4 and seal-9.

**How it showed.** Rows of other months were still added under headings such as `UsageDay` and `start`. `asset tag` and `last_updated_by` were taken
for dates. `300.000` GB before `0.5` was refused, and so was `--position "59.33, 18.06"`.

**Cause.** [operator-8](operator-8-unknown-dates.md) looked for "date" anywhere in a heading, and did not split words at capitals. A sum that
overflowed under one decimal mark ended the reading. Numbers were not trimmed.

**Fix.** Headings are split into words, also at capitals, and a word must end in a name for dates. A mark under which a car would use over 280 TB is
ruled out. Spaces around a number are dropped.

**What lost, and wrong guesses.** **Left open:** a date of an unknown form under a heading that does not name dates, such as seconds under `start`, is
still added. No list of headings can be whole. The sure mend is to demand `--date-column` for any file with other columns, which would break every
script. That was [mended later](seal-4-dates-as-numbers.md), by the cells. A heading such as `MB per month` is still refused, with the
way out in the message.

**Cost.** None.

**Test.** `Reconcile.ADateOfAnUnknownFormIsNeverAddedUnasked` and `TypedValues.ALeadingZeroChangesNothing`, seen to fail without the fix.

[One rule](chest-3-no-guess-at-dates.md) has since replaced the guess at dates, and `Reconcile.NoRowIsAddedUnaskedThatAnyCellMayDateOutsideThePeriod` the first of those tests.
