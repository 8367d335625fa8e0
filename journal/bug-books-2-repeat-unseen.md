# A repeated adjustment went unseen

**Found by** a model that tested from outside, as books-2.

**How it showed.** 8,198 bytes for 5,540, with exit 0, after a day was closed twice. Our own fix had brought this in.

**Cause.** Only cars in the rival statement were looked at.

**Fix.** Each adjustment for a day that has a rival, or was closed after a later day, is compared with all that is billed for its leg. The bill is
then still too high, but names the cars and exits 1.

**Cost.** After days were closed out of order, bills also read their period's late entries.

**Test.** `Restoring.AnAdjustmentThatRepeatsBytesIsFound...`.
