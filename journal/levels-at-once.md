# A transform's levels, all at once

**Decision.** One kernel with no branch rounds all 64 coefficients of a transform, by thresholds that depend only on their place. Kernels that need many rows work on one vector's width at a time.

**Status.** It stands.

## The problem

[Our tile format](own-format.md) took 1.08 to 1.24 times as long to encode as 0.7.0's, and 1.5 times without AVX2. We allowed 1.15, and aimed at 1.

That entry blamed mispredicted branches everywhere, and said that no function had over an eighth of the time. A profile of seven clips at 4 Mbps gave `choose_levels()` 19% of the encoder.
It priced each coefficient by the chances of its neighbourhood, which depended on the level before it: a chain of about 45 cycles for each choice, where the roofline had counted 6.

## What each change gained

Each build was a shared library, and one process gave each picture to all of them in turn and read its thread's processor time. That repeats to about 1.5% on a machine with a load of 200.
These are means of the seven tuning clips at 4 Mbps. Bytes are for the same PSNR, at 3.4 dB for a doubling.

| change | with AVX2, over 0.7.0's time | with SSSE3 | more bytes |
| --- | ---: | ---: | ---: |
| before | 1.13 | about 1.5 | |
| levels by thresholds | 0.93 | 1.35 | 0.7% |
| a strip at a time, and loads that are known to be aligned | 0.93 | 1.24 | 0 |
| GCC may not reorder the kernels' sums | 0.92 | 1.18 | 0 |
| no transform of the colours where their error is small | 1.5% less | 2.4% less | 0.4 to 1% |

**Why thresholds are enough.** A bit is worth 0.06 of a step in a coefficient. Over all neighbourhoods, the learnt chances move the point at which a level pays only from 0.59 to 0.76 steps. So the old loop's
4.4% came mostly from ending a block early and from dropping it whole, and a second threshold and a sum do both. We had planned to count neighbours by vectors too, and tried the simplest form first.

**Why 128 bits were slow.** A row was two vectors, so eight rows filled all sixteen registers. GCC also moved every load of a long sum to its start. `transform_whole()` had 1,258 instructions, of which 397 touched the stack.
It now has 958 and 45, and with AVX2 it went from 453 to 389.

## On a quiet machine

0.7.0 and 798cc53c took turns four times on 32 idle cores of an AMD EPYC, with `codec_speed`. These are medians in ms, with the range. The highway was not tuned on.

| 4 Mbps | 0.7.0 | AVX2 | SSSE3 |
| --- | --- | --- | --- |
| encoding the town | 5.35 (5.1 to 5.7) | 4.45 (4.4 to 4.6) | 5.85 (5.7 to 6.0) |
| encoding the highway | 4.2 (3.8 to 4.5) | 3.6 (3.4 to 4.0) | 4.95 (4.4 to 5.5) |
| decoding the town, and the highway | 2.4, 1.85 | 2.1, 1.7 | 2.4, 1.95 |
| the first piece, likewise | 0.39, 0.39 | 0.34, 0.27 | 0.41, 0.34 |

So it is 0.83 and 0.86 with AVX2. With SSSE3 it is 1.09 and 1.18, and the second still misses. On the busy Xeon, the seven other clips took 0.93, 1.00 and 1.08 of 0.7.0's time at 4, 2 and 1 Mbps. At 1 Mbps a fifth of 0.7.0's frames were reduced, and none of ours.
`sim` takes the worse machine's ratio, and charges 5.5 ms in place of 6.

## The whole result

These are percentages of 0.7.0's bytes for the same PSNR at 4, 2, 1 and 0.5 Mbps, as geometric means of 30 frames of the seven clips that were not tuned on. For the whole picture, neither side favoured the band.

| reference's age | whole picture | the band, as shipped |
| --- | --- | --- |
| 1 | 58, 51, 51, 51 | 62, 49, 53, 53 |
| 3 | 53, 52, 53, 53 | 61, 50, 65, 63 |
| 6 | 53, 54, 53, 54 | 61, 51, 72, 64 |

The worst clip needs 70% over the whole picture. The band's figure at 1 Mbps is rough, and reads up to 140% for one clip, since the curve jumps where the grade changes. At that rate 0.7.0 reduces the boulevard and we do not,
so our band is only 0.1 dB sharper, and our whole picture 3.5. `far_cars` kept every car, motorcycle and pedestrian on all fourteen clips.

Real processes took turns on the quiet machine, with the town and three seeds. The shared channel also has the new rules for sharing it.

| missed frames, % | 0.7.0 | a45a6e4b |
| --- | --- | --- |
| six lone streams for 30 s | 6.0, 5.8, 5.6 | 5.7, 5.0, 5.2 |
| six streams on one channel for 12 s | 18.5, 17.0, 17.2 | 5.3, 6.5, 4.6 |

The pinned hash of wild tiles differed under GCC's sanitizer. The test drew two random numbers in one division, whose order the compiler chooses.

## The roofline

A macroblock at 4 Mbps needs about 5,500 instructions of kernels with AVX2, by their compiled lengths, which is 1,400 cycles at four a cycle. Its 60 decisions each wait about 6 cycles for the one before, which adds 360.
So 3,600 macroblocks need 6.3 million cycles, or 2.1 ms at 3 GHz. We take 3.6 to 4.5, which is 1.7 to 2.1 times that. With 128 bits the kernels have 2.2 times the instructions, and the limit is 4.1 ms against our 5 to 5.9.
Of what is left, writing levels takes a sixth, at about 10 cycles a decision, and choosing among predictions an eighth. The machine has no counters, so cycles are inferred from time.

## What lost

Commit a519c632 has every switch.

- **Searching less.** Doubling the cost under which each kind of search is left out saved under 1% of the time for each, and cost up to 1.3% of bytes. `speed = 16` saves 8% for 3%.
- **A wider gate for the colours** saved 4.3% with SSSE3, and cost 4.1%. With no bound in grey levels, the gate cost the smallest frames' band 0.15 dB.
- **Quantising both sizes of transform,** which speeds 4 to 6 did. The new cost stops counting at two steps, so it chose the whole transform for black and white pictures and lost 11 dB. The test of all widths caught it. It is gone, and what those speeds lose by that was not measured.

At the coarsest step the old loop was better. The smallest true frames are now 3 to 6% larger and about 0.1 dB sharper, and frames at 1 and 2 Mbps need about 2% more for the same PSNR.
