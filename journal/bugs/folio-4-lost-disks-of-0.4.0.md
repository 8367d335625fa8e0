# Slow clocks outvoted the survivors of a loss

**Found by** a model that tested from outside, as folio-4, in the last mend of [desk-9](desk-9-two-slow-clocks.md).

**How it showed.** One of three relays was upgraded, and was cut off before midnight. The two of 0.4.0 acknowledged a drive, lost their disks, and returned with clocks that were over a day slow.
The new day's bill was a sure zero, where 1,863 bytes had been billed. The same happened without 0.4.0 if the survivors had restarted.

**Cause.** Only a majority of clocks could date a loss, and most of the homes are new machines after one. The survivors could add only what they had measured since the lost disks' last
readings. A hello of 0.4.0 has no reading, and a restart forgets them.

**Fix.** The home that records a loss writes with it the clock of each home whose disk is sound, and the loss reaches the latest. So one survivor with a right clock is enough. If a survivor's
clock later reads less than that, it lowers its own row, but never to below the majority's time.

**What lost,** on paper.

- The survivor's own clock in place of each missing reading mends both scenes, but one fast clock would then put days in doubt for good.
- To pass over clocks that read less than their last sighting misses those that are slow by less than the survivors were away.
- Every home's clock would let a new machine's fast one stretch the loss, which was [books-4](books-4-wrong-clock-dates-a-loss.md).
- The earliest of the survivors' clocks keeps one fast clock of five from stretching a loss, but lets four slow ones hide it.

**Cost.** One fast clock at a survivor now stretches the doubt, where it took a majority. That ends within two minutes of its being set right, but the days until then stay in doubt.
[A change of sites at first made it last](flint-5-fast-survivor-left-the-shard.md). A loss has one more row for each survivor.

**Test.** `LossDates.OneSurvivorWithARightClockIsEnoughThoughItHasRestarted`, `LossDates.ASurvivors*` and `MixedCities.SlowClocksHideNoLossOfDisksThatRanTheOldRelease`, all seen to fail
without the fix. On real relays the tester's script now gives exit 1.

**What is left.** If every home restarts with a slow clock, no relay has anything that tells the time, so that has no fix in the relays. `KnownBug.ALossIsDatedTooEarlyIfEveryHomeRestartsWithASlowClock`
shows it. A survivor that runs 0.4.0 gives no time either, which `KnownBugOfMixedCities.SlowClocksDateALossWhoseSurvivorsAllRunTheOldRelease` shows. To wait for its upgrade would stop every bill and
close until then, with all clocks right, and for good if it were retired first.
