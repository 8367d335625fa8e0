# A sound archive was called unsure

**Found by** a model that tested from outside, as till-1. Release 0.4.0 did not have it.

**How it showed.** A bill from an archive with an adjustment said "may be too high", and exited 1. A bill from it for another day was a sure zero.

**Cause.** An archive did not record its period, so it was judged as a whole ledger that had lost its earlier statements.

**Fix.** It records its period, as a period's backup does.

**Wrong guess.** Archives of 0.4.0 have no period either, and we first excused them too. Their statements name no basis, so they never had this doubt.

**Cost.** None. An archive of an earlier release still gives zero for a day that it does not hold, since it cannot be told from a whole backup.

**Test.** `Restoring.AnArchiveWithAnAdjustmentIsSureByItselfAndOnlyOfItsOwnDays`, seen to fail without the fix, and
`Version4.AnArchiveWithAdjustmentsIsNotBlamedForLackingTheDayBefore`. The tester's script holds.
