# A burst on a shared channel lost every copy of a car's counts

**Found by** a model that tested from outside. It is suspects-14.

**How it showed.** With all relays dead and 86% lost on the radio, 24 of 30 bills were short after a disk went back.

**Cause.** Among other streams a car deposited only every 400 ms, for fear of adding to collisions.

**Fix.** It now sends so many that all those of a second are lost with a chance of one in 1,000, and at most 40. That needs no way to tell a burst from a swamped channel: either loses deposits.

**Test.** `Deposits.GetThroughABurstOnASharedChannel`. The case on the real programs now lacks nothing in its ten trials, and its control holds.

**Cost.** Airtime, while no relay answers and the radio loses over 30%. [The figures](../short-bills.md) are for all of these fixes together.
