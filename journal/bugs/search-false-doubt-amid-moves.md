# The ledger's model found a false doubt amid overlapping moves

**Found by** the ledger's model, at seed 71,001,582 of `LedgerModel.TheSameWhileChangesOverlapAndShardsHeal`. It is open.

**How it showed.** The city settled with nothing missing, but a loss of the disks of sites 2, 4 and 6 was on record.

**Cause.** It has not been traced, for lack of time. The same seed fails without the fixes of plover-7 and the rest of plover-1.

**Test.** `KnownBugOfUpheavals.DisksThatAreLostWithinTheCoverRaiseNoDoubt`.
