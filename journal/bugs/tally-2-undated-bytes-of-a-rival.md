# Undated bytes that only a rival statement had were called lost

**Found by** a model that tested from outside, as tally-2. It came with [our own fix](till-2-which-adjustments-may-move.md).

**How it showed.** A day with undated bytes was closed again from an older backup, and its archive was then restored. The total was right, at 8,835 bytes. Yet bills and backups exited 1,
for 3,550 bytes, until the next day was closed.

**Cause.** The shard's sum of undated bytes read only the statements that stand. Those entries were in the rival's details, which the bill itself does read.

**Fix.** The sum takes in rivals.

**Cost.** It reads the rivals' details too.

**Test.** `EarlierBills.UndatedBytesThatOnlyARivalStatementHasAreNoLoss`, seen to fail without the fix. The tester's script holds.
