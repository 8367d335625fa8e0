# After a power cut, a survivor's slow clock still moves a loss back

**Status.** Replaced by [losses without clocks](../losses-without-clocks.md).

**Found by** a model that tested from outside, as birch-1. It is what the mend of [slate-5](slate-5-slow-start-moved-a-loss-back.md) left, and is open.

**How it shows.** In slate-5's scene, all relays were killed before the slow start, and the survivor caught up first. The bills of 3 or 4 of 12 cars became sure and low.

**Cause,** by reading. The mend asks what most homes' clocks have reached, but only homes that have caught up count. For the first to catch up there are none, so nothing guards the date.

**Not tried.** No date should be lowered until a majority of the other clocks is known. It was found too late for a mend to be tested.

**Test.** `KnownBugOfLossDates.ASurvivorThatStartsSlowAfterAPowerCutMovesALossBack` is an expected failure.
