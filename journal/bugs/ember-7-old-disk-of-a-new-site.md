# A site that was added again hid a loss with its old disk

**Found by** a model that tested from outside, as ember-7.

**How it showed.** A retired site was added again with the disk that had been kept. Before that change finished, two disks were lost and a loss was accepted without a third. Half of the cars had sure bills that were low.

**Cause.** The disk still said that it had brought its shards through the change, from its first addition. So the earlier homes were not counted.

**Fix.** A newcomer's word for that counts only in the life in which it has caught up.

**What lost,** on paper. To forget the mark when a change finishes would let a relay that missed the finish bring back the earlier homes, and with them a false loss. To believe a newcomer that is still in the change
misses an addition that was undone halfway. The others' sightings will not do, since the old disk passes on its own.

**Cost.** If only the newcomer has moved a shard, and it restarts as most of the earlier homes lose their disks, a loss is recorded though it holds everything.

**Test.** `LossInAChange.IsNotHiddenByTheDiskThatTheNewSiteHadOnceBefore`, seen to fail without the fix. The tester's script holds.
