# `recover` forgot a retiring site's disk

**Found by** a model that tested from outside, as operator-2.

**How it showed.** It passed three lost disks, and a sure 1,970 bytes became 0.

**Cause.** Only the present layout's homes were counted.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `LostSites.ARetiredDiskCountsUntilTheChangeHasFinished`.
