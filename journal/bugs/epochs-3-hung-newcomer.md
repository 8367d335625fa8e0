# A bad disk kept shards sealed, or stopped their healing

**Found by** a model that tested from outside. It is epochs-3 and epochs-7.

**How it showed.** Shards stayed sealed for as long as a newcomer's disk hung. With a full disk at a stand-in, 54 of 183 shards did not heal.

**Cause.** Movers passed over only sites that were silent.

**Fix.** A hello says whether its sender's disk has failed a job, or kept one waiting for 2 s, in the last 3 s. Such a site becomes no home. A sealed shard then goes on with the homes that it had, and any other takes the next stand-in.

**Test.** `BadMoves.ANewcomerWhoseDiskHangsKeepsNoShardSealed` and `HealingPassesOverAStandInWhoseDiskIsFull`, which were expected failures, and `ANewcomerWhoseDiskIsMendedGetsItsShards`.

**Cost.** A shard can still be sealed for about 5 s. A job can wait for two syncs, so a disk whose syncs always take over 1 s gets no shards, and a brief fault can cause a second move. A relay of 0.6.0 does not tell of its disk.
