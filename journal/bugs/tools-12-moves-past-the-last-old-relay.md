# Shards moved while the last relay of 0.5.0 was down

**Found by** a model that tested from outside. It is tools-12.

**How it showed.** That relay could not catch up when it returned.

**Cause.** Only a relay that had been heard in the last 2.5 s held moves back.

**Fix.** One holds them back for as long as the city file lists it, unless a loss is accepted.

**Test.** `BadMoves.NoShardMovesWhileTheLastRelayOfTheOldestReleaseIsDown`, which was an expected failure, and `ShardsLeaveADeadRelayOfTheOldestReleaseOnceItIsRetired`.

**Cost.** Nothing heals until that relay is upgraded or retired.

**The rest.** A relay that restarted forgot it. Its record now keeps that for each site that it has seen with a shard. `BadMoves.NoShardMovesThoughTheOthersRestartWhileTheLastRelayOfTheOldestReleaseIsDown` was an expected failure.
A relay that has never heard that site, as on an empty disk, still cannot know.

**A lead.** By a tester's reading, a relay that had once heard an old one, and shared no shard with it, would never learn of its upgrade. It now greets such a site until it has.
That has no test: the tester's scene and two of ours held without the change.
