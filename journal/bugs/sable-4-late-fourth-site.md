# A late fourth site stopped three relays that had restarted

**Found by** a model that tested from outside. It is sable-4, which came with 0fa9d17a and was never released.

**How it showed.** After `site add`, a restart and `apply`, nothing was acknowledged until the new relay started.

**Cause.** Homes that restart wait for any newcomers that make a shard's homes more, in case the shard has moved to them.

**Fix.** They do not wait for a fourth home beside three. It adds no cover, and three of four may catch up among themselves anyway.

**Test.** `LateSites.AFourthStopsNoRelaysThatRestartedBeforeTheyGotTheCityFile`, which was an expected failure.

**Cost.** Two disks of three that go back to before that growth are past the cover, and are now missed while the fourth relay is out of reach.

**What is left.** A growth that does add cover still waits (`KnownBugOfLateSites`, now from three to five). Two disks that were put back across it are within the cover, and leave the three in just that state, so no fix exists.
Four homes no longer wait: see [the later rule](../three-homes-and-missed-ends.md).
