# Viewers on a radio with slots went without rescues

**Found by** the fault search, and by a model that read the requirements against the promises. It is A14, and is only partly fixed.

**How it showed.** 36 searched scenes broke `no_rescues` or `rescues_stopped`. All but three have slots, and about half have streams at the least rate.

**Cause.** We listed what became of each easy chance.

- A block takes two packets. An overdue rescue of two packets needed 32 misses, since the rule waited for a cheaper one, and the promise allows 20.
- Requests for whole blocks used up a crowded channel's ration, so cheap ones were never sent.
- At the least rate, a repair of two packets takes about three seconds' spare income, and the radio's windows leave it a chance of about 40%.
- A radio that has lost its timing carries no request, and such a stream has no credit to ask over cellular.

**Fix.** For the first two. A repair is dear only beside the misses that were counted, and half of the ration is kept for first requests for one or two packets.

| | runs that fail |
| --- | --- |
| before | 118 of 144 |
| **kept** | 101 of 144 |
| the chance of being in time, too, is judged against the counted misses | 94 of 144 |
| that, with half as many misses, and whole small frames asked for over cellular | 84 of 144 |
| that chance, and the receiver counts its own misses and flags its requests, which pass the ration | 64 of 108 |
| the same, and it asks over cellular from its kept credit | 70 of 108 |
| that chance, and hunger grows with time | 66 to 70 of 108 |

**What lost.** The third row took a thin stream on slow legs past 4% of upkeep, and the late share of repair bytes from 33% to 38%. The later rows build on it, and raise that share to as much as 46%.
None came near to keeping the promise.

**Test.** `Hunger.AReceiverWhoseMissesAreAllDearWaitsNoLongerForARescue`. The ration has no test of its own. `KnownBugOfSlots.EveryReceiverOnACrowdedChannelHasRescues` is still expected to fail:
its scene had 32 breaches in eight seeds, and now has 16.

**Cost.** The late share in those scenes rose from 33% to 35%, and the share of frames missed from 29.4% to 29.7%.

**Later attempts, with N10 and H4.** In 600 fresh seeds, all six failures were of this kind, and all had slots. We listed their spending by the second.

- In H4's scene and three of those, the radio leaves so little time that most requests are refused as late. The sender then blames its relays, and soundings and tries take a third to all of the budget.
- N10 has [another cause](N10-narrowed-stream-without-rescues.md).

| in 30 such scenes, two seeds each | runs that fail | late share |
| --- | --- | --- |
| before | 38 of 60 | 35% |
| tries and soundings at relays that fail repairs are [paced](rudder-4-soundings-came-in-bursts.md), and calls give back what they do not use (kept) | 39 | 32% |
| and a viewer reaches the whole reserve after 14 misses in place of 28 | 37 | 31% |
| and is overdue after 4 misses in place of 8 | 35 | 34% |

None of these differences is beyond chance.
