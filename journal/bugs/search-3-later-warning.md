# An overfull channel waited for the later of two warnings

**Found by** a model, with the fault search, as seed 88301519. It is search-3.

**How it showed.** Four streams were on three places, and a fifth waited. The oldest stayed for 35.8 s before the channel had room, which breaks `stayed_on_overfull_channel`.

**Cause.** It warned at 30.1 s, and the three others within 22 ms of each other at 30.6 s, before they could hear each other. Only two had to go, and their names decided which. So the oldest withdrew
its warning for two that ended half a second later.

**Fix.** On an overfull channel, a stream that has warned does not count on one whose 30 s ended over 150 ms after that warning began. It knows that from the other's age, so lost offers do not change it.

**What we did not do.** Ordering all warnings by age would let two cars disagree, and both withdraw. The rule as kept can only make a stream go on time.

**Cost.** The later stream sees the room and withdraws. If it misses that news until its own warning ends, one stream too many yields, and takes the free place again.
The same 11 of 1,500 fresh seeds fail before and after this change and those for [lane-3](lane-3-blind-viewer-among-slow-neighbours.md) and [search-4](search-4-step-during-a-join.md).

**Test.** `TwoWarnings.AnOverfullChannelDoesNotWaitForTheLaterOne`. The seed passes.
