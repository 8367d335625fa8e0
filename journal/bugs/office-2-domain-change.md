# A change of domains hid three lost disks

**Found by** a model that tested from outside, as office-2.

**How it showed.** A sure 1,644 bytes became 0.

**Cause.** During any change one empty disk was taken for a new site's.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `EmptiedDisks.AreNamedWhileASiteIsAdded`.
