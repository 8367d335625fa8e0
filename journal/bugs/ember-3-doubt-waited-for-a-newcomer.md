# A doubt waited for a disk that had never been there

**Found by** a model that tested from outside, as ember-3. It came with [the fix of model-3](model-3-newcomer-made-up-a-loss.md).

**How it showed.** A loss was accepted without site 4 and without a new site that had yet to start. Site 4 returned with every entry, and the bill exited 1 for good.

**Cause.** The loss recorded one number of disks that must return, which included those that could not make it up. The new site had no disk to return.

**Fix.** The loss records one number for the present homes and one for the earlier ones, and which missing site counts toward which.

**Cost.** One more row for a missing site that is among only one of the two. If the present homes are past the cover only with the new site, the doubt still stays. That site may have acknowledged entries on
a disk that it has lost since, and nobody can tell. A model that tested from outside met that as flint-6, and `KnownBugOfChanges.ADoubtWaitsForANewSiteThatNeverHadADisk` shows it.

**Test.** `LossInAChange.IsMadeUpWithoutANewSiteThatHadYetToStart`, seen to fail without the fix. The test of model-3 passes unchanged, and the tester's script holds.
