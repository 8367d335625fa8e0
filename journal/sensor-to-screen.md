# From the sensor to the screen, by the tenth of a millisecond

This changes the raw output of [a frame does not wait for another thread](car-threads.md).

**The problem.** Real cars missed 1.2 points more than `sim` with one receiver. The limit is 0.5, with 1.0 ms to the first packet and 1.0 ms after the last repair.
**Only the last is reached, and only just.**

## The account

Scratch builds wrote the clock at 25 places, in one convoy of `bench/real_cars/drive.py` on an idle virtual machine. These are medians in µs at 720p, with four cores for the sender and two for the receiver.
The changes were timed together, so each one's gain is that of its stage. The floors are estimates.

| sender | before | after | floor |
| --- | ---: | ---: | --- |
| waking, and taking the buffer | 85 | 85 | 25, one wake-up |
| NV12 to I420 | 189 | 175 on two threads, which were taken out again | 115, for 1.4 MB at 12 GB/s |
| waking the judge, and asking what to encode | 61 | 59 | 25 |
| difficulty and plan | 116 | 124 | 40, for 0.35 MB |
| the first two tiles, which fill the first packet | 845 | 659 | 230, a fifteenth of a warm frame's 3.5 ms |
| sealing and sending | 109 | 102 | 20 |

| receiver, from its last packet | before | after | floor |
| --- | ---: | ---: | --- |
| to the view's thread | 41 | 29 | 25 |
| decoding what is left | 655 | 497 | 200, one warm tile |
| into the display's slot | 163 | 7 | 0 |
| waking the display | 40 | 35 | 25 |
| the display's own copy | 199 | 212 | 115 |

Three seeds of 12 s and five convoys, the two builds in turn, with the conversion still on two threads:

| | f49b7f4a | after | `sim` |
| --- | --- | --- | --- |
| picture to first packet, mean ms | 1.26, 1.24, 1.25 | 1.17, 1.12, 1.12 | 0.7 |
| last repair to the display's copy | 1.43, 1.35, 1.30 | 1.04, 0.97, 0.99 | 0.6 |
| missed, % | 6.46, 3.51, 4.12 | 6.52, 3.40, 4.01 | 5.50, 3.00, 3.28 |

The 0.47 ms should be worth 0.17 points. We measured 0.05, which 5,400 frames cannot tell from that or from nothing.

## What gained

- **The decoder draws in the display's slot:** 0.16 ms. A slot is reserved with a frame's first tile. The memory is sealed against the display's writing, since the driver's record is now made from it.
- **Tiles that come together are decoded together, on two threads also with two cores, and seams are vectorised:** 0.16 ms at the median and 0.4 at the ninth decile. These three were not timed apart.
- **The judge and the second encoder keep to different cores:** the second tile begins 0.24 ms sooner. The kernel had woken both on one core. Only about half of that reached the first packet, since two encoders slow each other.
- **The benchmark begins with an offer, as `sim` does.** That is no gain for cars. A real convoy had lost its first two to four frames waiting for one, which was 0.2 points of a 40 s run. Both builds above have it.

## What did not

- Converting on two threads (8cbcad0e) saved 14 µs. Counting difficulty once, and in integers, saved nothing that showed.
- Two encoders each take 1.6 times as long as one alone. We guessed at false sharing, but aligning them changed nothing. The host's cores may be hyperthreads, which we could not see.
- The middle tile now goes first, but it seldom fills a packet alone.
- The liveness verdict took 0.35 ms for a direct sensor with an empty memory, and ended before the first packet. With rows, the radio still has about 3 ms of a full frame to send when the last piece is made, so the wait costs nothing.
  It can delay a frame of a few packets, which we did not time.

## A busy computer

With a busy program on half of each car's cores, one run each missed 9.58% before, 7.74% with a slice of 1.2 ms for a frame's threads, and 7.35% with `Nice=-15` too. Idle, it was 6.52%.
The host stalled the emulator by 2.2, 0.6 and 0.8 ms at p99 in those runs, so the first gain is overstated and the second is within the noise. Real-time scheduling was not tried, since we were not allowed to raise its limit.

## What is left

`sim` charges nothing for the four hops of a repair through processes, or for the display's copy. With rows it also gives the sky its share of the bytes. This clip's sky is blank, so the first packet waits for the
horizon's rows, until 4.4 ms after the first row. That is our guess at why equipped cars are furthest from `sim`.

The next things to try are converting and measuring only the band before the first tile, and warming the encoder's caches just before a picture is due.
Of the [ways in and out](../docs/benchmarks.md#each-way-in-and-out), H.264 High, MJPEG and VP8 over RTP are the slowest, and none was changed here.

Those and others were then tried, and 99f547c4 keeps them as a patch: measuring only the band first, eighths in place of quarters, sending a lone first packet, judging after the second piece, and
spinning while a picture is due. None saved frames, so none was kept. Their figures were lost with the machine that made them.
