# One scheduler for both paths

**Decision.** With resends on, a request is answered on the radio in as many rounds as its deadline allows, by the sender or by another receiver. A repair is bought beside
them, and is worth the chance that they all fail. Resends and their requests take a fixed part of the room that the channel's measured load leaves. The option stays off by default.

**Status.** It stands, and replaces the guard of [airtime](airtime.md) and the timing of [one resend](one-resend.md).

**Problem.** Cellular alone misses 5 to 7% of frames under the cap, and 30% with scattered loss. The old resend guessed crowding from the share of damaged frames. So it switched off on
scattered loss, where it would have helped most, and still harmed a crowded channel (J39). The [benchmarks](../docs/benchmarks.md#both-paths) have the results, on seeds that nothing was tuned on.
Figures here are missed frames in percent on seeds 1 to 3, with a few dozen convoys. Commit 364ac84e has every trial as a switch.

## What the lab's radios read

On a shared channel a radio counts the time for which it senses a carrier or sends. Otherwise it counts its convoy's airtime, and `crowding` stands for further cars whose video takes that share of the
time. A reading is 100 to 200 ms old, is biased by up to 5% for each radio, and errs by up to 20% more. That meaning of `crowding` is our choice, and it decides where resends stop: near 0.3.
A collision burst does not raise the reading, though a real one might. A receiver would then stop repeating its requests.

## Crowding

| each row adds to the last | 0.2 | 0.25 | 0.3 | 0.5 |
| --- | --- | --- | --- | --- |
| cellular alone, seed 1 | 10.3 | 11.7 | 13.3 | 20.4 |
| a ration of 30% of the room, seed 1 | 10.9 | 15.2 | 14.1 | 20.9 |
| cellular alone, seeds 1 and 2 | 11.0 | 12.4 | 14.0 | 21.0 |
| no resends unless the ration covers the usual losses, and requests spaced by the room | 10.8 | 13.8 | 14.4 | 21.6 |
| one copy of a request outside bursts, above 85% of the allowed load | 10.7 | 13.4 | 13.5 | 19.4 |
| and no request for doubts alone there | 10.0 | 12.3 | 12.5 | 16.6 |

We had guessed that a small ration, spent on the packets that most receivers lack, would do a little good. It did harm: resending only packets worth two frames missed 13.3% at 0.2, because the
repeated requests cost air whether or not they are answered. What gains on a full channel is to say less. One copy in bursts too gained 0.4 at 0.3 and 0.9 at 0.5 by itself, and is kept.

A gate on the busy time that no heard datagram explains would tell `crowding` from streams that take turns. But on a road that time is as large, and resends help there, so it was not built.

## Each change by itself

| `real-street`, one receiver and three | adaptive | fixed size | kept |
| --- | --- | --- | --- |
| the start | 0.93, 0.61 | 1.82, 1.09 | |
| a ration of 60% of the room, half of it for usual losses | 0.91, 0.58 | 1.72, 1.00 | yes |
| a receiver that has a helper shrinks no frames | 0.93, 0.63 | | yes: 1.7% are small, not 4.6% |
| a copy is overdue after the median round trip, not 1.15 times it | 0.88, 0.58 | 1.78, 1.06 | no: half would still be on their way |
| requests in a burst twice as close | 1.06, 0.63 | 1.92, 1.20 | no |
| half as close | 1.01, 0.63 | 1.86, 1.05 | no |
| at most 25 kB for a frame in a burst, not 60 | 0.94, 0.62 | 1.82, 1.09 | no |
| 200 kB | 0.93, 0.59 | 1.80, 1.09 | 100 kB everywhere |
| repairs beside resends that are 99.8% sure | 0.93, 0.61 | 1.81, 1.08 | no: 60% more cellular bytes |

On `busy-street`, requests that leave time for the copies that they ask for took six streams from 1.8 to 0.4. Copies that do not wait for a gap gained nothing beyond the noise.

**Followers that pass packets on** gain 0.31 points on six fresh seeds, 1.19 against 0.88, when half of a link's own bursts strike its receiver instead. A receiver measures each companion's
link by the gaps in its feedback, so it goes on asking the sender when the burst is its own. If every burst struck a receiver, there would be nothing to gain. Requests carry an HMAC and not a tag of GCM,
because a receiver that joins again starts its counter again under the same stream key.

## Rules that the checker forced

- A new viewer told its guess of the round trip, 7 ms, as if it had measured it. On a slower radio, a repeated request then passed for one made after the last copy was overdue
  (seed 12300000858 of the search). Three short runs on slow radios had 60 such copies. A packet now gets no second copy until a round trip has been measured, and they have none.
  They miss 0.8 points more, 0.1 more and 0.6 fewer. Viewers of 0.5.0 measure nothing, so they get one copy. We had earlier only made the guess longer for radios with slots, which missed
  those that nobody has described. Taking the welcome as a first sample lost on paper, since a repeated join makes it too long for any resend.
  That seed now breaks failover instead: a car restarts in a deep burst, and has no path to one sender for 3.6 s.
- Helpers answered requests for whole frames that had only been slow to leave. Such a request now counts only if it was made after the packet could have come.
- Our first model trusted the radio where it failed often, and one receiver of `shared-channel` (seed 501) had no rescue for 17 s. A receiver now reports the frames that it has missed since
  cellular last saved one, and each beyond two takes a tenth off the radio's chance.

One test demanded that cellular lower the missed frames of seven resending streams, on one seed. That was false for 18 of 64 seeds, both before and after the first of those rules,
which happened to turn the test's own. It now sums 32 seeds. Over all 64, cellular lowered the count from 7,103 to 5,485 before, and from 6,035 to 4,956 after.

## Deep bursts, and what beacons pay

With one receiver, nearly every miss is in a burst. Bursts that take 30, 50, 70, 85 and 97% of packets cost 1, 9, 44, 76 and 87% of their frames. A round takes about 6.5 ms, so a frame has five,
and a deep burst spends its windows' budget early. Three quarters of the repair bytes prove needless, so we guessed that a better price would save many frames. It saves none.
Commit 2b42296d has each trial as a switch. These are of a street with three times the bursts, on seeds 1 and 2, which misses 2.96%.

| each by itself | missed |
| --- | --- |
| at most 8 or 14 kB for a frame in a burst | 3.35, 3.20 |
| freezes count for less; a burst is expected to take 0.3 or 2.5 s of income | 2.99; 3.00, 3.03 |
| the radio is trusted in bursts, after two failed rounds, or for 1.4 times the rounds | 2.96, 2.97, 3.01 |
| no repair under a chance of 0.4; a later last round; a larger ration; more patience with a dead link | 2.97; 2.99; 2.97; 2.95 |
| earlier requests for whole frames, or for gaps; no waking of modems | 3.01, 3.01; 2.97 |
| requests twice as close, or closer by the loss | 2.94, 2.90, and a quarter more freezing |
| a copy is overdue at 1.05 times the median round trip | 2.89 |

The last two together took six seeds from 3.30 to 3.17, with a tenth more freezing and more air. None was kept. The whole of `real-street` misses 1.21 and 0.65 on seeds 770001 to 770006.
With cellular alone it misses 5.10 and 7.13 there, where 0.5.0 misses 5.12 and 7.23.

Beacons pay for air, however it is rationed. On seeds 1 to 3:

| missed frames, and the rise in lost beacons | three streams | a road |
| --- | --- | --- |
| cellular alone | 11.1 | 17.0 |
| **a ration of 60% of the room** | 1.4, +0.43 | 5.3, +1.21 |
| 30% | 2.5, +0.30 | 7.0, +0.83 |
| 15% | 6.7, +0.13 | 10.6, +0.36 |
| streams keep to 62% of the channel | 6.9, +0.31 | 8.8, +0.71 |

Only the third keeps a road under half a point, and it gives up half of the gain everywhere. A car would have to know that it has hidden neighbours.

## What is left

- One receiver misses 1.3%, and cellular saves it only a quarter of a point.
- Beacons pay a little, though the load stays under the share: 0.6 points beside three streams, and 1.4 on a road. Making streams pay for resends out of their own video was not tried.
- On scattered loss, 4% of the stream's bytes still go over cellular and save almost nothing. The likely cause is the repair that is bought once two rounds have failed.
- Cars in ns-3 now get its busy share, but the spiral was not tried there, and the survey was never read from a real driver.
