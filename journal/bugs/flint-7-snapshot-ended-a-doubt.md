# A snapshot passed for the disk that was written off

**Found by** a model that tested from outside, as flint-7.

**How it showed.** Three of five disks were lost, and the survivors ran 0.4.0. A loss was accepted without one site, which then started from an old snapshot. The bill was a sure 1,762 for 23,772 bytes.

**Cause.** The snapshot had the life that was written off. Only a count of commits tells it from the disk, and a witness of 0.4.0 keeps none.

**Fix.** A loss names no life, and so is never made up by that site, unless an upgraded relay has seen the site with the shard.

**Cost.** The true disk then ends no doubt either, as in 0.4.0. Its entries are still copied.

**Test.** `AcceptedLoss.AnOldCopyEndsNoDoubtIfTheSurvivorKeptNoCountOfItsCommits`, seen to fail without the fix. The tester's script holds.
