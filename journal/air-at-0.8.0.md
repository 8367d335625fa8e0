# The shared channel at 0.8.0

## The limits

All figures are percentages, and a pair is cellular alone and then both paths. They are `sim`'s means at commit 89100e2e, on seeds from 801 on, which nothing was tuned on.
`jam` had eight seeds, the rows at 3% and at a fixed size had two, the clips one, and the rest four. The scenarios ran for their whole length, but for 30 s at a fixed size and 14 s with a clip.

| | limit | measured | all missed | Mbps | at a fixed 4 Mbps, missed | PSNR of the median clip; of a forest |
| --- | --- | --- | --- | --- | --- | --- |
| `passing`: missed | 16, 3.5 | 13.3, 1.7 | | 0.60 | 75 | 35.2, 36.6; 25.7, 27.7 |
| `passing-nr`: missed | 9, 2.5 | 6.6, 2.1 | | 0.59 | 62 | not measured |
| `jam`: blank | 35 | 30.5, 34.5 | 41.4, 39.7 | 0.30 | 97 | 28.6, 28.5; 17.0, 17.3 |
| `jam`: missed of those sent | 12, 5 | **13.3**, 4.96 | | | | |
| `jam`: beacons lost | 12 | 10.6, 11.9 | | | | |
| `jam-nr`: blank | 15 | 1.9, 2.0 | 8.3, 6.3 | 0.54 | 98 | not measured |
| `jam-nr`: missed of those sent | 15, 8 | 8.1, 5.8 | | | | |
| `jam-dense`: beacons lost | 30 | 28.3, 29.5 | 96.9, 96.6 | 0.64 | not measured | not measured |
| `six-towns`, a real clip: missed | 5 | 1.4, 0.5 | | 1.15 | not measured | 28.2, with its own clip |
| `nr-v2x`, one stream, 30 s of two seeds: missed | 7.0 | **7.01** | | 3.62 | 9.4 | not measured |
| an urgent view's first picture in `jam`, p90 | 0.5 s | 0.23 s, 0.23 s | 41.3, 38.3 | 0.30 | | |

**With both paths, `jam` meets its three limits by less than the seeds differ.** Seed 801 alone, over 40 s, misses all three. `nr-v2x` is at its limit, and these runs cannot say on which side.

| also | missed | of those sent | blank | beacons lost | Mbps |
| --- | --- | --- | --- | --- | --- |
| `passing`, each car held to 3% | 22.6, 18.0 | 8.9, 1.5 | 2.6, 1.0 | 7.1, 7.5 | 0.29 |
| `jam`, each car held to 3% | 44.2, 43.1 | 12.6, 2.6 | 32.2, 35.4 | 9.5, 10.2 | 0.28 |
| `passing`, the median clip | 14.9, 1.8 | the same | 2.9, 0.6 | 8.8, 10.1 | 0.70 |
| `passing`, a forest | 25.5, 4.1 | 25.2, 4.1 | 5.1, 1.1 | 11.5, **13.2** | 1.14 |
| `jam`, the median clip | 37.9, 34.3 | 12.1, 4.0 | 30.5, 32.2 | 10.3, 9.7 | 0.29 |
| `jam`, a forest | 88.1, 84.9 | 35.0, 15.4 | 69.4, 70.3 | **13.5, 15.4** | 0.94 |
| `jam` on real processes, 40 s of seed 801 | 49.1, 45.1 | 19.3, 7.2 | 33.1, 37.4 | 11.9, **13.6** | 0.31 |
| the same under `sim` | 45.1, 41.5 | 15.7, 5.3 | 32.0, 35.4 | 11.0, 12.5 | 0.32 |

A lone stream on `real-street` misses 7.23% at a fixed size, where 0.7.0 misses 7.21. With frames that may shrink it misses 6.68% at 3.68 Mbps, and 0.7.0 6.86 at 3.93. Those are 30 s of the same two seeds.
The alternating runs of real processes beside 0.7.0 are in [their own table](admitting-by-true-size.md#on-real-processes). They are of f57775eb, and neither they nor the bridge to ns-3 were run again.

## Promises that still broke

The first four held in all these runs. The fifth did not.

| scenario | runs | clause |
| --- | --- | --- |
| `jam-nr`, cellular alone | 2 of 4, as on the build before these changes | `rescues_stopped`. Most of those frames were asked for too late or never. It is not traced. |
| `jam-dense`, both paths | 2 of 4 | `rescues_stopped` in one. In the other, a wait beside room, and streams that did not start. Neither is traced. |
| `passing` at 3%, both paths | 1 of 2 | `no_rescues`, not traced |
| `passing` and `passing-nr` at a fixed size | 1 of 2 each | a wait beside room, and streams that did not start |

## What stands in the way

**`jam` with cellular alone: the cap.** The air loses 12 to 13% of packets, and a stream of 0.3 Mbps can pay for about one repair in 50 frames. Over 60 s of seeds 801 and 802:

| cap | no repairs | 8% | 12% | 16% |
| --- | --- | --- | --- | --- |
| missed of those sent | 17.0 | 14.9 | 13.1 | 11.1 |
| of which refused for their cost | | 8.0 | 6.6 | 4.9 |

So the 1.3 points need a cap of about 11%. Fewer streams hardly help: a total load of 91% gave 13.38, and 92% gave 13.44. A faster pace with a higher price gave 13.1, against 12.7 on its seeds.
It is not proved out of reach. Streams spend only 5.3% of their 8, since each is short and keeps a failover in hand. Spending all of it would be worth about two points, and we found no safe way to do so.

**Beacons on real processes: the emulator's lateness, probably.** On the same seed, `run` loses 0.9 and 1.1 points more than `sim`, with the emulator 2.6 ms late at p99, which is more than the gap between two turns.
Two runs shared four cores. An idle machine gave 10.2 with cellular alone at f57775eb. Both paths on an idle machine are not measured.

**Beacons with hard clips: not done.** A stream's size is a guess until it has sent some frames, and it then keeps its place for 30 s, so a filling channel overshoots. A larger guess [made streams wait beside room](admitting-by-true-size.md#what-lost-and-wrong-guesses).
Admitting a detailed scene's streams one at a time has not been tried. These runs are of 14 s, so the filling is a large part of them.

**Streams of fixed size on a road: the radio's error.** We had blamed [an elder that cannot begin](admitting-by-true-size.md#why-streams-of-fixed-size-still-wait-on-a-road-that-has-room), from three cases. Of twelve more, only three were that.
In the others one neighbour was sending, and the question was whether a second stream of 32% fits. The checker says yes while other traffic is under 25%, and no from 32% on. A radio's own bias moves its reading by about 3.5 points either way, which is that whole window.

| of 12 runs | waited beside room | began on a full channel | beacons lost |
| --- | --- | --- | --- |
| a total load of 91% | 4 | 0 | 15.8 |
| that, and an elder is judged by its own offer's foreign load | 3 | 0 | 16.0 |
| 94% | 2 | 2 | 16.4 |
| 96% | 0 | 2 | 16.9 |

A wait is the safer error, so none of these was taken.

## The last changes, and what each gave

Commit 0504a098 has the switches. [Stalled cars](stalled-cars.md) has the rest of that work.

**Three receivers keep the least rate where beacons fill the channel.** These are 12 s of `jam-dense` with cellular alone.

| | runs that broke `rescues_stopped` | beacons lost | Mbps |
| --- | --- | --- | --- |
| before | 4 of 12 | 28.0 | 0.45 |
| frames of at least 1,700 bytes, which may still be skipped | 1 of 12 | 29.0 | 0.50 |
| two packets and no skips, with the old claim | 0 of 12 | 32.7 | 0.61 |
| **the same, with the true claim** | 0 of 12, and 0 of 20 on the last build | 30.8 | 0.65 |

Over the whole 30 s that costs 0.8 points of beacons and 1.3 of blank time. Of the frames that are sent, 50% are missed where 47% were.

**`jam` with both paths.** Resends count as other traffic, and so take places.

| 60 s of eight seeds | blank | missed of those sent | beacons lost |
| --- | --- | --- | --- |
| resends may take 60% of the room, and all traffic 91% of the time | 35.3 | 4.2 | 10.9 |
| 40% and 91.5% | 34.5 | 4.2 | 10.9 |
| 30%, fewer requests, and 91.5% | 34.0 | 5.0 | 10.6 |

| 90 s of seeds 701 to 704 | blank | missed of those sent | beacons lost |
| --- | --- | --- | --- |
| 40% and 92% | 34.9 | 5.05 | 11.6 |
| 33%, and a stream says at once that it waits | 34.2 | 4.98 | 11.4 |

Those seeds were meant as the fresh ones, and missed. We then took 37% and 92%, and confirmed that on seeds 801 to 808. The higher load costs cellular alone 0.3 points of beacons, and gives it 1.1 of blank time.

**A stream says at once that it waits** if the streams before it need all the room. It used to hesitate for 0.6 s, and its viewer was told nothing.
That shows no more frames. It moves 0.3 points from "missed of those sent" to the unsent ones, where they belong, and **the limit of 5 would be missed without it.**

Rarer notices, rarer feedback, less patience with elders and no hesitation at all each moved `jam` by no more than the seeds do. Capping each reading's rise gave 0.9 points of blank time, and cost 0.1 to 0.3 of those sent and 0.3 of beacons.

## A change to the checker

A stream's second frame can be too late to be sent, and have been captured while its car still waited. The checker called that a yield "after 0.0 s". It no longer does if both frames fell in one wait, and the car claims its place within 100 ms.
Its reviewer found the rule narrowly looser, and sound. `StalledCars.AStreamThatGoesOnKeepsItsPlace` failed without it, and the checker's own tests have no case for it.

## Not done

- An offer with a position is 273 bytes, one more than in 0.7.0.
- When 33 streams begin within 2 s, one run in eight still skipped a picture beside room, on the build before the last change.
- The queue has as many rules as before, and key frames that coincide are not mended.
