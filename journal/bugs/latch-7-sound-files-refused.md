# `reconcile` refused sound files

**Found by** a model that tested from outside, as latch-7. The mends of chest-3 and chest-4 had caused it.

**How it showed.** One SIM that changed to a plan with the word Total had the whole file refused. IP addresses, invoice numbers and plans such as `IoT 2024-03` passed for dates.

**Cause.** A word alone made a row a subtotal, and any two or three numbers in a cell made a date.

**Fix.** Rows are subtotals only if they add up to within 2% of their SIM's other rows, for most of the SIMs that have both kinds. A month without a day counts only if it stands alone, and an IP
address never does.

**Cost.** A file is still refused if its only SIM that changed plans used as much under each.

**Test.** `Reconcile.APlanMayHaveTheWordTotalInItsName` failed before. [One rule](chest-3-no-guess-at-dates.md) has since replaced the guess at dates, so a file with such
columns now needs `--date-column`, as `Reconcile.OtherColumnsNeedTheDateColumnOrNone` shows.
