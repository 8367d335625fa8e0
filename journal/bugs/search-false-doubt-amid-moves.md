# The ledger's model found a false doubt amid overlapping moves

**Found by** the ledger's model, at seed 71,001,582 of `LedgerModel.TheSameWhileChangesOverlapAndShardsHeal`. It is open.

**How it showed.** The city settled with nothing missing, but a loss of the disks of sites 2, 4 and 6 was on record.

**Cause.** It has been traced only in part. In the fourth epoch of shard 16, those three homes all counted as lost at once, and site 2 was no founder of that epoch. The model allows two lost disks, so either one of them was counted wrongly, or the model took one for caught up too early. The same seed fails without the fixes of plover-7 and the rest of plover-1.

**Test.** `KnownBugOfUpheavals.DisksThatAreLostWithinTheCoverRaiseNoDoubt`.
