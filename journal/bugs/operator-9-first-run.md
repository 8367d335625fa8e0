# A relay in its first run counted as a lost disk

**Found by** a model that tested from outside, as operator-9.

**How it showed.** `recover` refused one dead disk while a site was added.

**Cause.** That the file had begun empty was kept for the whole process.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `LostSites.ARelayInItsFirstRunIsNoLostDiskWhenTheSitesChange`.
