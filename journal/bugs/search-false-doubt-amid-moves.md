# The ledger's model found a false doubt amid overlapping moves

**Found by** the ledger's model, at seed 71,001,582 of `LedgerModel.TheSameWhileChangesOverlapAndShardsHeal`. It is open.

**How it showed.** The city settled with nothing missing, but a loss of the disks of sites 2, 4 and 6 was on record.

**Cause.** It has been traced only in part. In the fourth epoch of shard 16, those three homes all counted as lost at once, and site 2 was no founder of that epoch. The disks of sites 4 and 6 had just been lost. That of site 2 had been lost at 4.1 s, and it had been ready since 8.3 s, yet at 13.4 s it had not held that shard in its present life. Why it was ready without it is not known. The same seed fails without the fixes of plover-7 and the rest of plover-1.

**Test.** `KnownBugOfUpheavals.DisksThatAreLostWithinTheCoverRaiseNoDoubt`.
