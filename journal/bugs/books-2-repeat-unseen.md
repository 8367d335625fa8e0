# A repeated adjustment went unseen

**Found by** a model that tested from outside, as books-2.

**How it showed.** 8,198 bytes for 5,540, with exit 0, after a day was closed twice. Our own fix had brought this in.

**Cause.** Only cars in the rival statement were looked at.

**Fix.** Each adjustment for a day that has a rival, or was closed after a later day, is compared with all that is billed for its leg. The bill is
then still too high, but names the cars and exits 1.

**Cost.** After days were closed out of order, bills also read their period's late entries.

**Test.** `Restoring.AnAdjustmentThatRepeatsBytesIsFound...`.

**The rest of it.** We let the model restore single days' archives, and check the bill at every step. It found two more ways to a sure bill that is too high.

- An adjustment was restored while its own day was still open, and both were billed (seed 259). Such an adjustment now puts its day in doubt until the earlier
  statement is back.
- Two archives came from different histories of the ledger, and their times happened to be in order (about one seed in 1,300). Times cannot show that. So a statement now names the
  statements against which it was worked out, and is audited if those are not the ones that stand.

That costs eight bytes in each ballot, and one more question for each shard of a bill with closed days. A ledger with gaps between its closed days, or with days that 0.3.0
closed, always reads the period's late entries. The tests are `Restoring.AnAdjustmentWhoseOwnDayIsOpenAgain...` and
`ClosingModel.WhicheverArchivesAreBackABillWithoutADoubtIsNeverHigh`. The figures themselves stay too high, as a closed day never changes.
