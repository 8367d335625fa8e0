# A day's archive answered for its whole month

**Found by** a model that tested from outside, as chest-1.

**How it showed.** `--backup` with a day's archive and `--month` gave that month as 2,437 bytes of 4,970, and exited 0.

**Cause.** The period asked for was cut down to the file's, and refused only if nothing was left.

**Fix.** Each end of the period that is given must lie within the file's. An end that is not given is the file's own.

**Cost.** A period that only overlaps the file's is now bad input.

**Test.** `Restoring.AnArchiveWithAnAdjustmentIsSureByItselfAndOnlyOfItsOwnDays`, seen to fail without the fix. The tester's script holds.

**What is left.** A file of 0.4.0 names no period, and still gives zero for other days. That has no fix. Its backup of one day has the same rows as its whole backup of a ledger that
has no other day, for which zero is right. `KnownBugOfVersion4.AnArchiveAnswersForDaysThatItDoesNotHold` shows it.
