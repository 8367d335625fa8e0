# Undoing an addition dropped a disk uncounted

**Found by** a model that tested from outside, as office-1.

**How it showed.** With two more disks lost, a sure 1,644 bytes became 0.

**Cause.** A site that had left the city was not counted. It now is; its disk is still not read.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `LostSites.ASiteWhoseAdditionIsUndoneCountsAsALostDisk`.
