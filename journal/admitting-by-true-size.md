# Admitting a stream by the size that it will have

## The problem

With a forest clip, `jam` missed 95% of frames and lost 32% of safety beacons. With the median clip it lost 13 to 15%, where the limit is 12.
We logged every datagram on the air. A generated scene of 3.4 times the median's detail shows what happens:

| second | streams | video packets | time on the air, overlaps counted twice |
| --- | --- | --- | --- |
| 0 | 7 | 740 | 54% |
| 1 | 12 | 1,807 | 96% |
| 2 | 13 | 2,840 | 123% |
| 8 | 12 | 2,161 | 115% |
| 11 | 10 | 847 | 58% |

Each stream claimed one packet a picture, learnt better over 32 frames, and said so up to half a second later. By then too many had their places.
Their frames were then lost, so each sent only key frames, at three times the size. No stream may go under 15 frames a second or yield in its first 30 s, so that lasted until views ended.
Admission is the only cure.

## The decision

`TrueSize` has all that a stream knows of its size.

- **A stream that has not begun sends only key frames, and those foretell the rest.** It claims 80% of a key frame less one packet for every two pictures, up to four packets a picture, and that guess fades over 20 frames. The median scene's claim does not change.
- **A new stream learns fast.** What the car knew before counts as four frames, and so do any that obeyed a generous request. That last rule took the worst of six detailed jams from 17.7% of beacons to 16.0.
- **A claim that has grown by 30% is offered at once.**
- **Frames at half the rate are 1.4 times larger,** since their reference is older. The claim had taken them for the same size.
- **All traffic may take 91% of the time,** where it was 93.

## What each change gave

Commits f8b6f3f6 and b82b389f have the switches. These are percent under `sim`, over 35 to 60 s of two or three seeds. A mean differs from the next by about half a point.

| change | scenario | figure | without | with |
| --- | --- | --- | --- | --- |
| a guess of 60% of a key frame, and fast learning | `jam`, detail 2.6 | beacons; missed of those sent | 19.6; 45 | 16.2; 41 |
| then the growth at half the rate | the same | | 16.2; 41 | 15.4; 36 |
| then a guess of 80%, and prompt offers | the same | | 15.4; 36 | 10.8; 27 |
| the growth at half the rate, with the guess | `jam` | all missed; blank | 52.7; 28 | 43.8; 31 |
| guards of half the time in place of a quarter | `jam` | beacons; missed of those sent | 11.2; 14.6 | 10.7; 13.6 |
| a total load of 90% | `jam` | the same; blank | 9.9; 12.4; 32.5 (one seed) | 9.4; 11.3; 34.5 |
| a third as many notices for one receiver | `jam`, both paths | beacons; blank | 12.1; 39.2 | 10.7; 36.9 |
| then the resends' ration split among the streams | the same | beacons; blank; packets lost | 10.7; 36.9; 15.8 | 10.5; 34.6; 12.9 |
| other traffic known after 0.1 s, and a lone stream that shrinks for it | `jam-dense`, 14 s | beacons; runs that broke promise 5 | 30.1; 2 of 6 | 25.4; 0 of 6 |

**Half of the jam's streams were stuck at half the rate.** A burst made a stream's frames large for a second, so it halved. It was then asked for two packets a frame, took that for its true size, and never went back.
Halving saves a median scene only an eighth of its air. A halved stream whose frames are as small as was asked now tries the full rate again. Fewer drivers have a view at a time, and a fifth more frames are shown.

**Resends had storms.** A burst on the street strikes every stream at once, and each had saved over two seconds of the channel's time. For a second or two there were 900 resends and 1,500 requests a second, and over half of the beacons were lost.
The storm also passed for other traffic, and kept streams waiting for seconds afterwards.

Only eight streams or more split that ration. Split among seven, it cost streams of fixed size a quarter of a point.

**Pictures are skipped for other traffic only once the radio has read a real load for 0.7 s,** or at once if it is heavy. Claims and readings both run high while many streams begin, and a test of 33 that begin within 2 s then broke `skipped_though_channel_had_room`.
Always waiting let a detailed jam lose 14.5% of beacons in its first 14 s, and halving at once on a heavy load gives 12.8 (33.6 before all this). So a start still overshoots.
The city's 792 such skips came from stalled cars, and we did not repeat those.

## All together, on fresh seeds

These are 90 s of seeds 601 to 603 under `sim`, with [paced repairs](paced-repairs.md) and the other changes of the same hours. "Before" is 96b1afa5.

| `jam` | missed | of those sent | blank | beacons |
| --- | --- | --- | --- | --- |
| before, cellular alone | 61.7 | 18.4 | 27.3 | 11.1 |
| after | 43.4 | 13.4 | 33.3 | 10.3 |
| before, both paths (60 s of seeds 1 and 2) | 53.5 | 4.9 | 31.1 | 12.4 |
| after | 40.7 | 4.4 | 36.7 | 11.3 |

The seeds that we tuned on gave 11.6 to 12.4 of those sent. **So the limit of 12 is still missed, and with both paths the limit of 35 on blank time is now missed too.**
The three limits lie on one curve: a point less of total load gave 0.4 points of those sent, and cost 0.7 of blank time. Of 13 points, 8 are refused for their cost, and a stream earns only about one repair every 1.6 s.

In 14 s of seed 601, the forest loses 14.6% of beacons and misses 92% at 1.04 Mbps and 16.2 dB. The night town loses 11.5% and misses 44% at 0.29 Mbps and 27.6 dB.
Real processes on four busy cores still lost 12.9 and 13.0%, with the emulator 4 ms late.

## On real processes

These are three runs of each build in turn, on an idle machine, at f57775eb. The emulator lagged over 1 ms in the jam with real video.

| | 0.7.0 | now |
| --- | --- | --- |
| `six-towns`, real video: missed, %; dB; Mbps | 14 to 19; 26.1; 1.22 | 1.4 to 1.6; 28.2; 1.13 |
| `jam`, generated frames: missed; blank, % | 78; 72 | 44; 32 |
| `jam`, the town clip: missed, %; dB | 90 to 93; 12 | 90 to 92; 16 |

So a jam in a detailed scene has gained nothing. It now loses 13.4 to 14.8% of beacons, and two of three runs broke the fifth promise on each build. Only ours skipped pictures though the channel had room, which was not traced.

## How much of the gain is the model's

Two models changed since 0.7.0: encoding takes 5.5 ms in place of 6, and the smallest generated frame went from four packets to 1,100 bytes, and then to 880.
These are all missed frames with cellular alone, over 30 s of seeds 601 and 602. `detail = 1.25` gives the 1,100 bytes, and `built_in = false` gives both products four packets.

| | `jam` | `passing` |
| --- | --- | --- |
| 0.7.0 | 78.9 | 20.9 |
| 0.7.0 with 5.5 ms | 79.3 | 21.0 |
| 0.7.0, `built_in = false` | 79.9 | 21.2 |
| now, `built_in = false` | 81.3 | 18.0 |
| now, with 1,100 bytes | 60.5 | 12.3 |
| now, with 880 bytes | 47.6 | 11.7 |
| that, with 5.5 ms | 46.9 | 11.9 |

The encoding time gives nothing. **With frames of the same size, the jam gains nothing over 0.7.0, and the road gains 3 of its 9 points.** The rest comes from smaller frames, and the last refit alone gives 13 of the jam's 31 points.
Those sizes are the product's only as far as the real encoder has them. The real median clip misses 44% in the jam, beside the model's 48, so it does there. The forest misses 92%.

## Why streams of fixed size still wait on a road that has room

In 60 s of `passing` at a fixed size, each of three seeds broke `waited_though_channel_had_room` once or twice. We printed three of those cars' queues.

- Each time the car had room, and deferred to an older waiting stream at the edge of its range, which did not begin. Streams or traffic that only the older one hears probably held it up.
  The car's patience with it is a second or more, and once that stream is overdue it has no end.
- Twice it also counted a far stream of which it had decoded a packet in the last half second, after the checker had stopped counting that one.

So the rule that nobody starves and the rule that nobody waits beside room conflict where cars hear different streams. Judging an elder by the foreign load in its own offer would mend a part, we thought. [It did not](air-at-0.8.0.md#what-stands-in-the-way).
One of those runs also broke `started_on_full_channel`, and one `stream_did_not_start`.

## Colliding key frames

Two key frames of 44 packets need 60 ms of air, and have 50. Whatever the order, one is late, and promise 2 then forbids its repair.
[Taking turns](complaints.md#what-lost) gave 81% missed in place of 93, where one such stream alone misses 38. A cure must move one encoder's key frames, or resend a late reference on the radio. We tried neither.

## What lost, and wrong guesses

- **An unbounded guess that faded over 32 frames** made streams wait though the checker saw room, in one or two of six detailed jams.
- **Other traffic known after 0.1 s** kept a seventh stream waiting for the others' first key frames. Now only a plainly full channel is believed so soon, and only by a reading with no other stream in it. Without that, twelve streams that began together took their own collisions for other traffic, and skipped pictures in 12 of 20 seeds.
- **A guess of 80% of the whole key frame** claimed too much for the median scene, so that neighbours skipped pictures though the channel had room.
- **A total load of 87%** breaks the checker's rule at once: over a hundred waits and skips with room in each run. So there is little more slack to give, and it was not the checker that we changed.
- **Halving more readily does not buy back blank time.** At any saving, both paths went from 39 to 36% blank, and from 44 to 50% missed.
- **Rarer feedback** (every 400 ms) gave 0.4 points of beacons once, and nothing the second time. It would slow a sender's notice of a blind receiver, so it was left out.
- **Short messages that do not wait for gaps** among eight streams or more changed nothing. Nor did a guard before each turn as well.
- We expected the short messages to be the main cause of collisions. Of the 7.7% of video packets that are hit, video hits 3.4, beacons 2.6, and all short messages about 2.
