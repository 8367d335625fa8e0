# A site that never ran counted as a lost disk

**Found by** a model that tested from outside, as folio-3. It came with [our own fix](chest-8-loss-in-a-mixed-city.md).

**How it showed.** In a city that had begun on 0.4.0, a sixth site was added and never started. Two disks were lost, the change was undone, and a loss of three was recorded.

**Cause.** Beside a file of 0.4.0, every empty disk among the earlier homes counted as lost, and that site was one of them.

**Fix.** A site that has left the city counts only if it was seen with the shard.

**Cost.** A retired disk that no upgraded relay has seen is not counted, as in 0.4.0.

**Test.** `MixedCities.ASiteThatNeverRanIsNoLostDiskWhenItsAdditionIsUndone`, seen to fail without the fix. The tester's script holds.
