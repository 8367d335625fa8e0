# A fast survivor's doubt outlasted a change of sites

**Found by** a model that tested from outside, as flint-5. It came with [the fix of folio-4](folio-4-lost-disks-of-0.4.0.md).

**How it showed.** A relay whose clock was 400 days fast survived a loss. A site was added before the clock was set right, or that relay was retired. The bills of the next 400 days exited 1.

**Cause.** Only the survivor lowered its own time, and only in shards of which it was still a home.

**Fix.** The present homes lower it for a site that has left the shard, by the clock in its hellos. For a retired site they use the time of a majority of the homes.

**What lost,** on paper. To let only another survivor speak for a retired one leaves a city of three in doubt for as long as the clock was fast.

**Cost.** If the only survivor with a right clock is retired while most clocks are still slow, the loss is dated too early again, as it was before folio-4's fix.
`KnownBugOfLossDates.SlowClocksPrevailOnceTheSurvivorWithTheRightOneIsRetired` shows it. A displaced survivor must still share a shard with one of the homes, or they do not hear its clock.

**Test.** `LossDates.AFastSurvivorThatIsSetRightOrRetiredStretchesNoLossOfAShardThatItHasLeft`, seen to fail without the fix. The tester's script holds in both forms.
