# A relay that dropped repairs was left late among slow neighbours

**Found by** a model that tested from outside, as meter-3. The fix of [turn-1](turn-1-many-slow-neighbours.md) had left it.

**How it showed.** Every neighbour was 26 to 40 ms away. A relay that answered but dropped repairs was replaced after 2.2 s among nine sites, and after 5.2 s among 40.

**Cause.** A slow winner stood by until all other relays had been tried. The cap on that wait held for a relay that was silent or in doubt, but not for one that had been found unfit.

**Fix.** [The deadline of meter-2](meter-2-standby-outlasted-the-failover.md) holds for every trouble, and here it runs from the repair that was lost. That entry has the measurements and what lost. On the real programs,
the tester's script now takes under 2 s, also among 40 sites.

**Cost.** It has none beyond that of meter-2.

**Test.** `ManySlowNeighbours.ARelayThatDropsRepairsIsLeftInTime`.
