# A loop filter in bytes that also calms ripples

**Decision.** Edges are filtered in lanes of bytes, from lists that are built with no branch. The time that this saves pays for a second filter, which calms the ripples that levels leave. The encoder's constants were then tuned together.

**Status.** It stands.

## The problem

x264 needed 2.08 times our bytes at 4 Mbps, where we wanted 2.1. Without AVX2 we took up to 1.18 times as long as 0.7.0, where we allowed 1.15. So we needed fewer bytes and less time at once.
Searching less trades about 0.4% of bytes for each 1% of time, so a tool had to beat that.

Every figure is a mean of the seven tuning clips. One process gave each picture to all variants in turn, and read its thread's processor time. Bytes are for the same PSNR at 3.4 dB for a doubling, and repeat to about 0.3%.

## What each change gained, at 4 Mbps

| change | bytes | encoding with SSSE3 |
| --- | ---: | ---: |
| edges in bytes, two or four at a time | +0.1% | -2.5% |
| calming | -3.1% | +2.3% |
| slopes from every other row | +0.5% | -2% |
| the writer finds carries when bytes leave, and a tile's forecast is summed in vectors | 0 | 1.5% fewer instructions |
| the tuned constants | about -1.5%, and -4% in the band | about -3% |
| all | -3.9%, and -7.5% in the band | -7% |

**Calming** is a sigma filter: a pixel moves toward those one and two away that are nearly as bright. It stays within a macroblock, so macroblocks can be taken in any order, and each difference is used twice.
With the freedom of plain loops, the best shape gained 4.0%. Four taps gained 2 to 2.8%. Clamping differences is cheaper than dropping the large ones, and gained as much on soft clips, but it blurs true edges and lost on the halved tiles.
Its limit stops at 6 grey levels, because at 12 it [faded faint road users](one-level-at-a-time.md). Calming the colours gained nothing.

**Tuning.** We moved 65 constants at once, each up or down at random, in 160 opposite pairs, and fitted bytes and time to them (e574b911). Most were flat. The gains were a step for the colours that is no finer than the brightness's,
lower thresholds for levels, and a longer search by whole pixels that is begun less often.

**NEON** has no instruction that weighs bytes in pairs, and imitating x86's took 11 instructions for a row of eight pixels. Picking each tap's pixels into lanes takes 8. `move_brightness()` went from 848 to 728 instructions,
and the filter of 16 pixels of an edge from 308 and 208 to 241 and 179. Those are counts: no ARM64 processor has been timed.

## The result, on the seven other clips

| measure | result, with times and bytes over 0.7.0's |
| --- | --- |
| x264 `ultrafast`'s bytes over ours at 4, 2 and 1 Mbps | 2.18, 2.55, 3.03; they were 2.08, 2.5, 2.9 |
| our bytes for the band's PSNR at 4, 2, 1 and 0.5 Mbps, with references 1 and 3 frames old | 68 and 65%, 66 and 62%, 69 and 64%, 60 and 59% |
| encoding at 4 Mbps on the busy Xeon, with AVX2 and with SSSE3 | 0.89, 1.11; they were 0.92, 1.16 |
| decoding, likewise | 1.01, 1.14; they were 1.02, 1.15 |
| VMAF of every fifth picture at 4, 2 and 1 Mbps, and in four packets | 94.0, 90.9, 85.7, 65.2 against 91.9, 87.2, 77.7, 60.2 |

VMAF is higher than 0.7.0's on every clip at every size. It is within 0.2 of the last format's in the mean, so most of this gain in PSNR does not show in it.
With SSSE3 the smallest frames' first packet comes 0.2 to 0.6 ms later than 0.7.0's on the busy machine, as it did before. That misses the 0.15 that we allowed.
libFuzzer ran 22,000 scripts of damaged frames under ASan and UBSan, and found nothing. ARM64 gives the same bytes and pixels under emulation.

**The band where the grades differ.** At a rate where 0.7.0 reduces a picture and we keep it whole, our band can be the less sharp, while the rest is much sharper. We now reduce at 0.6 of the coarsest step in place of 0.7.
On the tuning clips at nine rates and ages, that took the worst case from 147% of 0.7.0's bytes to 93%. Any threshold leaves such a rate for some clip: among the others, the winter road at 1 Mbps reads 130%, and the boulevard that had read 140% reads 71%.
Favouring the band more at coarse steps gave it only 0.1 to 0.3 dB, and took as much from the whole picture.

## What lost

We expected better predictions to be worth 5 to 10%, and richer contexts 3 to 5%. Neither was. Our guess is that the loop filter and the smooth prediction already take what overlapping would.
These are the bytes that each saved, with its time ignored.

| tool | 4 Mbps | the smallest frames' band | commit |
| --- | ---: | ---: | --- |
| overlapped motion, always and by choice | 0, 1.1% | -1.0, 0.6% | e1b88ec4 |
| adding the neighbours' errors under the same motion | -1.8% | -2.5% | |
| the mean of two motions, or one for each half | 0.7, 0.8% | 0 | |
| a mix with the intra prediction | 0.2% | 0 | |
| a zoom by quarters | 0.3% | 0.6% | |
| two more blurs of the prediction | 2.1% | 0.8% | |
| 32 directions of intra prediction, all tried | 1.6% | 1.9% | |
| contexts from the reference's macroblock | 0.4% | 0.8% | 18ce362b |
| contexts from the prediction's texture | 0.6% | 0.7% | |
| each of ten other contexts, or slower adapting | at most 0.6% | at most 0.4% | |
| turning the two colours into their sum and difference | -0.5% | 0 | 8dda7544 |
| a third, smoother set of taps | 0.2% | 0 | c12668b9 |
| any of four more candidates for the motion | 0 | 0.2 to 0.4% | |
| dropping levels by their exact bits, in 1.7 times the time | 0.6% | 1.1% | |

So x264 at three times our bytes, at 4 Mbps, is not within reach of tools of this kind. All of the table together would be worth about 8%, and would double the time.
