# Three empty disks of four began anew

**Found by** a model that tested from outside, as closing-2.

**How it showed.** A sure 223,693 bytes became 0, and then 81,812.

**Cause.** Doing without the fourth home never counted the other disks.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `LostSites.ThreeEmptyDisksOfFourWaitForTheOneThatRemembers`.
