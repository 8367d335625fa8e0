# A doubt still waits for a new site that never had a disk

**Found by** a model that tested from outside, as flint-6. It is open, and is what [the fix of ember-3](ember-3-doubt-waited-for-a-newcomer.md) left.

**How it shows.** Two disks are lost while a site is added, and the loss is accepted without the new site, which has yet to start. The bills of the fleet and of 15 of 24 cars stay in doubt, though no byte is missing.

**Cause.** For those shards the present homes are past the cover only with the new site. It could have run, acknowledged entries and lost its disk, and no survivor can tell that it did not.

**Why it stays.** Ending the doubt would risk a sure bill that is low. Starting the new relay before `recover` avoids it.

**Test.** `KnownBugOfChanges.ADoubtWaitsForANewSiteThatNeverHadADisk` is an expected failure.
