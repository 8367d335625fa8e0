# Repairs that will probably be late, and relays that are too far

**Decision.** A repair is refused if it is expected to save under half a frame, both by the last few journeys and by all of them. Overdue rescues and the first repair after a true stop are exempt.
Where every round trip is 50 to 85 ms, rounds are 1.04 s apart.

**Status.** It stands. It replaces the refusal that lost in [a state for each relay](relay-states.md).

**Problem.** Behind legs of 3 to 40 ms, two thirds of repair bytes came late. An earlier refusal went by the newest journeys alone, and in a crowded cell one late journey then stopped good repairs.

## The estimate was too hopeful

We logged each grant's estimate and its outcome, for 40 s on seed 1.

| estimate | in time behind slow legs | in an edge zone |
| --- | ---: | ---: |
| 0.3 | 0.18 | 0.18 |
| 0.5 | 0.26 | 0.41 |
| 0.7 | 0.47 | 0.65 |
| 0.9 | 0.33 | 0.82 |

Two quick journeys after a run of slow ones made the sender forget the slow ones, as after a fault. A slow cell does that by chance every few seconds. The spell is now forgotten only if the two are 10 ms quicker than nearly all of it.
Our first rule asked for a spell beyond the deadline, and then frames stayed small after a slow leg of 40 ms had healed. With that first rule, an estimate of 0.5 gave 0.35. **So the estimate is still too hopeful behind slow legs.**

We first exempted the repair after any stop. Jitter stops repairs all the time there, and those were half of all that was bought, with a fifth in time. With no exemption, one resumption took 2.1 s. So only a stop in which no answer met any deadline counts.

## Each change

These are percentages with one receiver and three, behind slow legs, on seed 8101.

| | missed | Mbps | cellular |
| --- | --- | ---: | ---: |
| before | 9.15, 9.02 | 1.71 | 2.71 |
| the refusal | 9.18, 8.94 | 1.64 | 2.13 |
| the refusal by the newest journeys alone | 9.21, 8.97 | 1.63 | 1.78 |
| no refusal, and every miss shrinks frames 1.3 times as much | 8.69, 8.44 | 1.49 | 2.72 |
| **the refusal, the stricter forgetting and exemption, and late misses count 1.4 times** | 8.74, 8.50 | 1.43 | 1.59 |

Of the repair bytes that are still bought there, over half come late, since the fifth promise wants rescues. With frames of a fixed size, one run missed 11.6% in place of 11.1, and its bill fell from 1.40 to 0.53%.

**Shrinking is dear on a detailed clip.** On `town` behind slow legs, adaptive frames miss 6.7% in place of 9.0, and the screen's mean falls from 38.6 to 29.9 dB. Its worst 1% stays at 23.7. The heavier count of late misses is 0.4 dB of that, for 0.5 points.
Earlier clips lost 3 to 4 dB. The sender does not know what a smaller frame costs its picture, and should.

**The refusal made one fresh seed in 1,500 fail.** In 83000001386 a sound cell's round trips happened to average 30 ms, so every chance was under 0.4, and the search wants a repair within 4.5 s of healing.
We tried one repair every 3 s at half the chance, and then one whenever the sender's own round trips would be in time (9b99cbef). Neither mended that seed, and they took the slow cell's bill back to 2.14 and 1.98%.

## Far relays

In `far-cloud` on seed 8101, slower rounds took the bill from 0.81 to 0.68% of the stream. At first they raised it to 1.04, because a try at the same relay fell due before each round.
They begin after ten slow round trips in a row, since a slow cell needs its rounds to find its quick moments. Beyond 85 ms a failover needs the time. A stream's first second and a half still costs 7 kB.

## Beside resends

In the edge zone with both paths, on seed 1, the refusal took the bill from 0.490 to 0.457%. Leaving a packet to the radio at a chance of 0.96 in place of 0.99 gave 0.452, and at 0.92 it gave 0.436. Missed frames stayed within the noise. We took 0.95.

Among seven streams that resend, cellular rescued one frame for each 43 that resends did. Taking a first round of resends to fail 30% of the time there, in place of 15%, made that one in 35 over five seeds, for 0.6% more of the stream.
At 60% it was one in 23, **but no fewer frames were missed:** repairs only took the place of resends. So we did not buy the ratio of one in 25 that a test once had.

## Fewer acknowledgements among strangers

At a `crowding` of 0.3 and 0.5, on seed 1:

| a lone stream's receiver acknowledges | missed, % |
| --- | --- |
| every second frame | 9.81, 12.47 |
| none, and complains of those that fail | 9.50, 12.56 |
| every third | 9.49, 11.74 |
| **every fourth** | 9.21, 11.47 |

References are then older. On `town` that cost 0.55 dB of the mean, for 1.2 points and 0.4 dB more in the worst 1%.

## Fresh seeds

These are seeds 8301 to 8303, at 5ec41af7.

| | limit | figures | Mbps |
| --- | --- | --- | --- |
| `real-scattered` | 6.5, 11 | 5.5, 5.7, 5.6; 10.3, 10.3, 10.3 | 1.4 |
| `real-slow` | 9, 10 | 6.9, 6.3, **9.14**; 7.7, 8.3, 7.8 | 1.5 |
| `edge-street` | 8, 9 | 6.5, 6.5, 7.5; 7.4, 7.8, 7.8 | 1.8 to 1.9 |
| `crowding` at 0.3 and 0.5 | 11.5, 14.5 | 11.0, 10.4, 10.9; 11.8, 11.1, 12.2 | 3.4, over all four groups |
| the edge zone's bill with both paths | 0.48 | 0.41, 0.42, 0.46 | 3.9 |
| `far-cloud`'s bill | 0.7 | 0.57, 0.61, 0.69 | 1.7 to 2.0 |
