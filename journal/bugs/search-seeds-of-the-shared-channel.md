# What became of the searched seeds that broke the fifth promise

**Found by** the fault search. A model traced 23 of its seeds. Three causes are fixed, and the others are open.

## Streams that waited with room

**Seed 78000000023** had two causes. A stream left a free place for a second to an older one, whose own offer named a stream that filled the channel where it stood. It now passes over such a stream.
Passing over every older stream that does not fit made one in `FairQueue` wait 69 s, so only streams that we do not hear count for this.
What is left of that seed is a stream over 500 m away that the waiting car does know to be on the air. The checker counts none so far off. Counting it would only loosen the checker, and ignoring it would
start video on top of it, so both are as they were. With 12 other seeds, that scene broke the clause in 4 before both fixes, and in 1 after.

**Seed 78000000173.** For 15 s no stream began where it would [overfill a neighbour's range](../fair-queue.md), so a restarted sender waited with two places free where it stood. That rule is gone.
The seed misses 7.9% of frames in place of 16.7%. A road of 14 streams, 200 m apart on 30% of the air, misses 41% in place of 44% over four seeds, and breaks no promise.

**Cost.** A neighbour's range can be over its share until a stream there has had its 30 s and its warning, which leaves less room for beacons. That could already happen after a wait of 15 s. We did not measure the beacons.

**Tests.** `Sharing.AFreePlaceIsNotLeftToAnOlderStreamThatHasNoRoomWhereItStands` and `FoundSeed.AStreamDoesNotWaitBecauseANeighboursChannelIsFull`.
`KnownBugOfTheCensus.AStreamThatIsHeardFromFarAwayTakesAPlace` is expected to fail.

## Whole frames that were not shown

Seeds 77000000104 and 77000001210 each missed one frame, by 2 and 3 µs on the viewer's bound. That is [J49](J49-just-in-time.md), which no car can mend.

## Viewers without rescues

We listed what became of each easy chance, with the sender's reckoning at each request. This continues [A14](A14-rescues-on-slots.md). Seeds are given by their last digits.

| cause | seeds | state |
| --- | --- | --- |
| On a crowded channel, about half of the chances were never asked for. Doubts, repeats and large requests had used up the ration. | 0262, 0696, 1115, 1742, 2179, 2224 | fixed, though these scenes have the next cause too |
| A stream at the least rate has earned too little. A frame of two packets costs 4.6 kB, and three viewers each need one. | 0786, 0796, 1457, 1556, 2795, 81000000494 | open |
| Requests come so late, or the legs are so slow, that no repair seems to have a chance over a third. Such misses count for little. | 0175, 0366, 1050, 1203, 1668 | open |
| The radio has lost its timing, so it carries no request. The checker takes each lost frame of two packets for an easy chance. | 0857, 0884 | open |

**Fix.** A viewer that has missed seven frames by one or two packets since its last rescue has a second ration, for one such request in each frame.
`CrowdedRadio.AViewerThatIsOverdueForARescueAsksBeyondItsUsualRation` fails without it.

**What we tried.** One seed says little here, and earlier trials were lost in that noise. So we ran those 18 scenes 1,303 times, with random seeds and mixed switches, and fitted each switch's effect beside one for each scene.
Without any, about 65% of runs break a clause on rescues. Changes are in points, and the first column's errors are at least as large as given, since some switches were often on together.

| switch | runs that fail | frames missed | late share |
| --- | --- | --- | --- |
| **the second ration (kept)** | -8 ± 2 | +0.7 | +0.4 |
| the same, for two requests in each frame | -8 ± 5 | +2.0 | +0.8 |
| a viewer is overdue after 5 misses in place of 8 | -5 ± 2 | -0.3 | +2.6 |
| it can be overdue 1 s after a rescue, in place of 1.9 | -5 ± 2 | +0.3 | -0.5 |
| an idle reserve buys a likely repair after one miss | -4 ± 3 | +0.2 | -1.1 |
| others leave the hungriest viewer enough for two packets | 0 ± 2 | -0.4 | -1.7 |
| the whole reserve is open after 16 misses in place of 28 | +2 ± 2 | +0.2 | -1.5 |
| a repair's chance is judged beside those of the misses | -1 ± 3 | +1.2 | +3.9 |
| the viewer tells its own count of misses | -1 ± 5 | -0.4 | -1.5 |
| an overdue viewer asks over cellular | 0 ± 5 | -1.6 | -1.7 |
| others share an overdue viewer's upload | -2 ± 3 | -0.1 | +0.1 |
| no second try for 150 ms | +1 ± 5 | 0 | +0.3 |

Most of those at once took the failing runs from 60% to about 45%, so no choice of them keeps the promise. The third to sixth rows each broke a test of a slow stream: a viewer's rescue, or a failover, came
later than promised in that test's one scene. Those tests pass narrowly, and the third row did better on the whole in 15 variants of its test's scene. We kept the tests as they are, and left the switches out.

**Wrong guess.** We took the sender's blindness to unheard misses for the main cause. Telling it of them did nothing, since what it lacked was a request to grant.

**Cost.** Up to twice as many requests from a viewer that goes without rescues, and 0.7 points more frames missed in those scenes.

**What starting beside a full neighbour costs,** measured afterwards by a second reader. Twenty convoys stood 50 m apart on the road of `shared-channel`, with beacons, for 20 s and seeds 1 to 3.
Lost beacons rose from 36, 37 and 34% to 38, 45 and 39%, and missed frames from 81, 81 and 80% to 82, 85 and 83%. Those runs also have the two other changes of this entry.

**It stays.** We then switched only that rule, on the same road. The standard errors of the differences are about 0.7 for beacons, and up to 0.5 for frames.

| old rule, new rule | seeds | beacons lost | frames missed |
| --- | --- | --- | --- |
| 50 m apart, for 20 s | 12 | 39.5%, 41.4% | 83.9%, 84.4% |
| 50 m, for 60 s | 6 | 41.3%, 42.3% | 84.4%, 84.6% |
| 100 m, for 20 s | 6 | 38.8%, 42.4% | 57.0%, 57.8% |
| 200 m, for 20 s | 6 | 15.8%, 15.8% | 14.3%, 14.3% |

The old rule broke the fifth promise: a car with room in its range gave no video for up to 15 s, and said that its channel was full. All three seeds of its test still do so with that rule.
No promise covers beacons, and the fifth allows an overfull range until a stream has had its 30 s and its warning. So the one to four points are a cost, and the old bug was worse.
Nor did the old rule protect beacons, since it only put those starts off, and two in five were lost either way. An operator protects them with a lower `channel_percent`.
Two of the 30 runs broke a clause with the new rule, `rescues_stopped` and `direct_video_interrupted`, and none with the old. That is too few to tell the rules apart, and we did not trace them.
