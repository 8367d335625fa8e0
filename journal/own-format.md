# A tile format of our own

**Decision.** Tiles are no longer VP8. They have DCTs of 8 and 16, chances that adapt and are inherited from the reference, choices by rate and distortion, and
[a guard for small things](small-things.md). Players are still sent VP8.

**Status.** It stands. Its levels are now [chosen all at once](levels-at-once.md), and its frames [keep their limit row by row](row-pace.md).

## The problem

Bytes decide how many drivers a channel serves. A trial that patched our VP8 needed 26 to 33% fewer, but in 1.45 times the time, with floats, and it lost 2% of motorcycles
on one clip. We allowed 1.15 times the time. The VP8 encoder has to stay for players, so the tiles got new code and not the trial's patch.

There are fourteen real clips, of which seven were used for tuning and for the learnt chances: a town, a forest, a suburb, drizzle, a town at night, a highway at dusk and a freeway.
Ten of the fourteen come from one kind of dashcam and are enlarged by a tenth, so they are soft. All were compressed once. Local times are from a machine that was
shared, so the two codecs ran at once on one core and we read their processor time.

## The result, on the seven other clips

These are percentages of 0.7.0's bytes for the same PSNR, under rate control, as geometric means of 40 frames. For the whole picture, both sides had no favour for the band:
no finer step there, no coarsest step, no reduced frames and no guard.

| reference's age | whole picture at 4, 2, 1 and 0.5 Mbps | the band's brightness, as shipped |
| --- | --- | --- |
| 1 | 55, 47, 50, 51 | 61, 47, 38, 49 |
| 3 | 51, 49, 52, 52 | 54, 48, 45, 57 |
| 6 | 51, 52, 52, 53 | 58, 48, 56, 63 |

The band's column is rough, since its PSNR jumps where a stream changes grade. The worst clip needs 61% over the whole picture and 76% in the band. The two sharp clips, town and forest,
were tuned on and still need 68% at fixed steps, so a sharp camera gains less than the table says. So does a noisy one: with 14 grey levels of noise at 4 Mbps, the suburb gained 0.7 dB in place of 2.8, and its band lost 0.3.

VMAF at the same bytes, of every tenth picture, rose from 97.6 to 98.7 at 4 Mbps, from 93.7 to 97.0 at 2, from 85.0 to 92.6 at 1, and from 65.3 to 69.9 in four packets. It fell on no clip at the same size.

| against 0.7.0, on six tuning clips | encoding | decoding | the first 1,100 bytes |
| --- | ---: | ---: | ---: |
| 4 Mbps | 1.09 | 0.98 | 0.04 ms later |
| 2 Mbps | 1.16 | 1.07 | 0.09 later |
| 1 Mbps | 1.15 | 1.08 | 0.3 sooner |
| four packets, with a reference three frames old | 0.93 | 0.85 | 0.15 sooner |

At 2 and 1 Mbps more of the new frames are whole, and so have more pixels to code. With 128-bit vectors only, as on ARM64, encoding took 1.4 times as long as with AVX2, which is 1.5 times 0.7.0's.
ARM64 itself was only emulated, where it gives the same pixels. With 30 grey levels of noise, sizes jump from one step to the next, tiles are tried several times, and a frame took 13 ms against 4.7.

### On a quiet machine

The commits before and after (97b6328f and 4c8e3b29) took turns on 32 idle cores, three times each. These are `codec_speed`'s medians of the three, with receivers that lose 8% of frames. The highway is another clip, enlarged from 540p.

| ms, before and after | town: last piece | its p99 | decoding | highway: last piece | its p99 | decoding |
| --- | --- | --- | --- | --- | --- | --- |
| 4 Mbps | 4.8, 5.2 | 8.5, 6.8 | 2.4, 2.0 | 4.6, 5.7 | 6.0, 8.8 | 2.3, 2.2 |
| 7,700 bytes | 3.0, 2.9 | 5.7, 8.8 | 1.4, 1.1 | 2.8, 2.9 | 6.6, 9.3 | 1.4, 1.2 |
| 4,400 bytes | 2.5, 3.6 | 5.0, 7.9 | 1.1, 0.9 | 2.0, 2.2 | 5.4, 8.4 | 1.0, 0.9 |

So the highway at 4 Mbps takes 1.24 times as long, which is over what we allowed. Small frames have a longer tail, since their band is often encoded again to meet the limit. The town's never was before, because it never fitted.

| `sidelink run` with the town, on three seeds | before | after |
| --- | --- | --- |
| six lone streams for 30 s: missed, % | 6.6, 10.2, 5.9 | 6.8, 9.6, 6.0 |
| their PSNR, dB | 35.2, 34.2, 35.5 | 37.6, 36.7, 37.8 |
| six streams on one channel for 12 s: missed, %, without pictures that the encoder skipped | 16.3, 21.7, 21.4 | 5.0, 11.9, 9.9 |
| their frames shown | 4,083, 3,633, 3,674 | 5,984, 5,487, 5,539 |

## What each tool is worth

Each row takes one tool out of the codec of 5564f2be, which needed 55.8% on the tuning clips at fixed steps, with references 1 and 3 frames old. That commit has the switches.

| without | more bytes |
| --- | ---: |
| the DCTs of 8, which leaves only the lower half of the frequencies | 25% |
| intra prediction in inter frames | 21% |
| the step along the slopes, which finds parts of a pixel | 8.5% |
| the loop filter | 7.1% |
| the search by whole pixels | 6.9% |
| the DCT of 16 | 6.5% |
| the choice of a smooth or a sharp prediction for each macroblock | 5.2% |
| levels chosen by their bits, which leaves a dead zone | 4.4% |
| the reference's own motion as a candidate (at d3671c78) | 2.3% |
| the reference's chances | 2.0% |
| learnt chances, in small key frames | 2 to 5% |
| the guard, at these steps | -0.1% |

The range coder and its contexts cannot be taken out. The trial gave adapting probabilities 6 to 9%.

| `speed` | % of 0.7.0's bytes | encoding, against 14 |
| --- | ---: | ---: |
| 16 | 58.6 | about 0.95 |
| 14 | 56.5 | 1 |
| 8, which reduced frames use | 55.2 | 1.1 |
| 6 | 53.2 | 1.8 |
| 4 | 52.5 | 3 |

## Getting the time down

The first version (d3671c78) needed 52.8% in 2.5 times the time. It judged each of 7.7 predictions for a macroblock by a whole DCT of 16.

| change | more bytes | |
| --- | ---: | --- |
| the DCT of 16 keeps only its lower 8 frequencies each way | 1.5% | It has half the work, and all blocks share one scan. Detail goes to the DCTs of 8. |
| predictions are ranked by their squared error less its mean | 1.4% | A transform decides only between the best intra and inter ones. |
| four taps in place of six, pixels in lanes of 16 bits, guessed bits for a block's end, and no search where little can be gained | about 3.5% | With the rows above, that gave 1.4 times the time (975d2798). |
| no square root in the ranking, a block's coder kept in registers, and no search where the neighbours were no better | about 1% | 1.15 times |
| fewer tries of intra modes and of smoothing | 1.4% | 1.09 times |
| a halved tile's pixels are kept with its frame, and not shrunk again | 0 | A small frame is encoded 6% and decoded 15% sooner. |

**The roofline.** A macroblock at 4 Mbps makes about 3.8 inter predictions and 1.8 intra ones, 10 sums of absolute errors, 3.5 forward transforms and 5 filtered edges. By the kernels' compiled lengths that is about 5,600
instructions, or 1,400 cycles at four a cycle. Its 60 or so decisions and 18 choices of a level each wait for the one before, at about 6 cycles, which adds 470. So 3,600 macroblocks need 6.7 million cycles, or
2.2 ms at 3 GHz, and we take 4.5 to 6.5 as the core's other thread is idle or busy. The machine has no counters, so the rest is inferred. Two changes that saved only instructions gained nothing (below), and samples gather
just after branches on coded bits. So we believe that mispredicted branches are the gap. No function has over an eighth of the encoder's time.

## What lost, and wrong guesses

- **A zoom for each macroblock.** We expected this to be the large gain for a car that drives forward. Each column and row had its own filter phase, so it cost no time to predict. Sent as two numbers, it lost 1%,
  and gained 0.2% with a search by brute force (d3671c78). Derived from the motion and the vanishing point, with no bits, it gained 0.5% (e3edcc5b). We think that what grows quickly is also blurred by its motion.
- **Intra prediction matters far more than we guessed.** A quarter of macroblocks use it. More modes, or smaller blocks, are the likeliest next gain.
- **A third, bilinear filter** gained 0.2%. Sharper and softer taps than ours lost 0.2 to 0.6%.
- **A median of the neighbours' motion** as the first candidate gained nothing.
- **Measuring a prediction in the kernel that makes it** (2288ea4b), a quicker `shrink()` and prefetching for the loop filter gained no time.
- **A finer step where the picture hardly moves**, since such parts are referred to for longer, lost 6 to 8%. Only weighting the levels that way lost 1% (5e3a36e3).
- **Keeping the old rule for grades.** A frame kept its full resolution while that fitted at the coarsest step. The new codec then stayed whole at rates where 0.7.0 had put its bytes into the band, and on four tuning clips the band
  needed up to 123% of the old bytes. With the frame's step at 0.8, 0.6 and 0.45 of the band's coarsest, the worst was 82, 61 and 61%. At 0.6 as many frames are whole as before. We took 0.7.
- **Chances that adapt twice as fast or as slowly** changed the bytes by under 0.3%.

## A frame's limit

A tile that had left could not be made coarser when a later one surprised us, so frames went over their limit although a true picture fitted. Now a tile waits while the rest, at three times what is expected of them at their coarsest, could
pass the limit. A reduced frame's first tile also waits while it is under a packet, which costs nothing. Once the last tile is made, those that waited are made coarser, the latest first. With a margin of two, 3 of 700 frames of a
road that jumps about were over a limit that lay within 320 bytes of their least size. With three, none was. It is not a proof: holding every tile would be, but would delay a small frame's first packet by 0.4 ms.
The frame's grade is not changed for its limit.

**A picture that freezes.** Our outside check once saw a picture skipped just after its camera froze. The encoder then sharpens the picture to use up its bytes, and at steps of 2 to 4 a tile's size jumps from one to the next.
One frame in twenty had over 24 kB, against 0.7.0's 21, and frames took 8 to 13 ms. Now a frame with a step of 6 or less may borrow only a tenth, and steps under 4 are only for keeping the floor. That gave 18 kB and mostly 6 ms,
though the still town at night takes 13. We did not reproduce the skip itself, so that this was its cause is inferred.

## The decoder

Any bits are a valid tile, and a tile is refused unless its bytes end just where its last macroblock does. So most damage is noticed. A code that is cut short can be another valid one, which the piece's length catches. Arithmetic wraps around in the same way on every processor, and a test
pins the pixels of tiles with overflowing levels for SSSE3, AVX2 and NEON. libFuzzer ran 147,000 scripts of damaged frames under ASan and UBSan, and found nothing.
