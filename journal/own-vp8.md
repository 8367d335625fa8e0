# VP8 of our own

**Decision.** Tiles are coded by VP8 of our own, which is quicker and sharper here than libvpx.

**Status.** It stands for players. Tiles now have [a format of their own](own-format.md).

## The problem

Real processes missed more frames than the simulator, and a stock player's picture was 5.6 ms older than with 0.2.0. The receiver decoded each
[tile](tiles.md) as it came, but libvpx takes only whole pictures, so encoding again for the player began after the last packet.

All times here are from four cores of a machine that had more work than cores, and they moved by up to 40% from minute to minute. So two programs
either took turns, or shared one core while we read their processor time. Every clip is made from one highway recording, enlarged to 720p: "day" as it is, "noisy"
and "rain" with noise, and "hard" as four sharpened copies at three times the speed.

## One frame's timeline

These are medians over 110 frames of `picture_age.py`, from stamps in a scratch build, in ms. They were taken after the codec was replaced and before the
changes in the last column. The limit is what the hardware allows on two cores. A picture has 1.4 MB, which a core copies in about 0.1 ms, and waking a thread takes 0.05.

| stage | took | limit | what was done |
| --- | --- | --- | --- |
| the mock camera wakes and fills its buffer | 0.22 | 0.05 | nothing; a real driver fills it before its timestamp |
| NV12 to I420, and the hash that finds repeats | 0.14 | 0.13 | |
| asking the network's thread for references | 0.14 | 0.10 | |
| judging the picture's difficulty, and planning | 0.19 | 0.05 | vectors and prefetching: 0.08 less |
| the band, which fills the first three packets | 0.75 | 0.3 | its loop filter waits, and the awake thread takes its larger end: about 0.1 each, by estimate |
| to the network's thread, sealing and sending | 0.12 | 0.07 | |
| the radio, first packet to last | 4.9 | 4.9 | |
| to the view's thread, and the last tiles | 0.42 | 0.2 | |
| a copy for the output's thread | 0.22 | 0.15 | |
| through the pipe | 0.8 | 0.15 | `vmsplice`: 0.45 less |
| all | 7.9 | 6.1 | |

The band's limit is its share of the codec's own, which is below. Later tiles no longer matter, because they are made sooner than the radio can take them.

## A player's picture

| design | processor time | after the last packet | verdict |
| --- | --- | --- | --- |
| libvpx, once the picture is whole (9e0c87b) | 6.7 | 4.1, and the last tile's decoding | replaced |
| our encoder, once the picture is whole | 6.1 | 3.9 by subtraction, and the same | no better, so the gain is all from the overlap |
| **our encoder, tile by tile** (9bed172) | 6.1 | 0.9, with that decoding | chosen |

The times are `codec_speed`'s, on one thread, and include decoding all tiles. An inter frame needs no intra macroblocks, and without them and the loop filter, no
macroblock's pixels depend on another's. So they are encoded in any order, and only the arithmetic coding must go from top to bottom. Leaving out the filter
cost 0.16 dB, and a step of 30 in place of 43 gained 0.9. Before the frame is finished, the picture is compared with what was encoded. So a caption, a mask or a frame
that was never completed cannot leave wrong pixels.

On a slow machine one thread fell behind the radio, and the last tile waited 1.7 ms for it. With a second thread for the encoding (f5534c3) it waited 0.6, in one run each.

These were not built:

- **Stitching the tiles' own bits.** The player has three reference pictures where we have nine, and a mask or a caption would have to be drawn into them.
- **A hidden frame for each tile.** The player would overlap its decoding too, but would decode seven frames for one. One that ignored the flag would show torn pictures.
- **Uncompressed RTP.** It is 1,150 packets a picture, and players that were set up for 0.2.0 expect VP8.

The receiver still does the work, so its share of a core fell only from 35% to 29%. Starting the search from the tiles' own vectors might save a third of the encoding.

## The tiles too

With an encoder written, a decoder was 150 lines more. They use one prediction for each macroblock, bilinear motion and the simple loop filter. The tests
hold both to libvpx's pixels. Under emulation ARM64 gave the same bytes and pixels as x86-64, for sound frames and for 12,000 damaged ones, but its speed is unknown.

| at 4 Mbps, on one thread | day | noisy | rain | hard | ms to encode | to decode | MB for both |
| --- | --- | --- | --- | --- | --- | --- | --- |
| libvpx at speed 14 | 46.90 | 42.24 | 34.12 | 34.81 | 6.6 | 2.8 | 113 |
| **ours at speed 14** | 48.13 | 42.69 | 34.22 | 35.31 | 5.3 | 2.2 | 23 |
| libvpx at speed 4 | 48.20 | 42.49 | 34.19 | 35.72 | 15 | | |
| ours at speed 4 | 48.26 | 42.73 | 34.23 | 35.66 | 31 | | |

The constants were tuned on those clips. On the drawn road, which was not used, `far_cars` gained 0.4 dB, and on a dimmed and a noisier clip 0.1 to 0.2. It kept every car of 40
grey levels, for a player too. The first tile takes 0.62 ms in place of 0.9. Key frames are 0.3 to 1.2 dB less sharp at the same size, since they have no prediction for each block.

**Wrong guess.** We counted 2.5 ms for a picture: 0.9 for the search, 0.6 for transforms, 0.5 each for listing and coding the bits, and 0.25 for the filter. The first version took
more than libvpx. The profile is now flat, with no part over an eighth. Part of the gap is that these cores share their execution units with other work.

| each by itself | time, against decoding in the same run | dB |
| --- | --- | --- |
| no search where a free vector is as good as the neighbours' were | 2% less | -0.01 |
| only a quarter of a pixel where it is nearly as good | 2% less | -0.03 |
| no half-pixel step unless the whole-pixel search moved | 6% less | -0.01 |
| those three, with a cheaper test for intra modes and no search for tiny errors | 15% less | -0.04 |
| dropping a block's last level from 0.78 of a step down, in place of 0.63 | none | +0.05 |
| no transform for strips with a small error; dropped | 1 to 4% less | -0.01 to -0.02 |
| the whole codec built for AVX2; dropped | lost in the noise | 0 |

## What went wrong

- Dropping levels that do not pay for their bits nearly doubled the view in one packet. It did so by erasing faint cars: 95.7% of those of 20 grey levels were kept, against 99.1%. No
  coefficient of 64 or more is dropped now, which gave 99.3%, and took most of that view back.
- The same rule shrank a dark picture's sharpest key frame by up to a third, and that size is what tells a night road from a covered lens. The finest step now drops nothing,
  and those frames are within 15% of libvpx's.
- A light of 8 by 8 pixels that only turns redder was faint in 10 sightings of 768, against libvpx's 1. We looked at one, which was in a one-packet key frame made to keep the floor.
  Rounding colour more evenly brought it to 5. The review below found the cause.
- Better motion made small frames' sizes harder to foresee. One that fills under 60% of its aim is now encoded once more.
- GCC deleted a function that only prefetched, until it was forced inline. It also compiled `ranges::copy` between spans as a loop over bytes, which cost 0.6 ms and hid the whole
  gain of `vmsplice`. We first blamed the fresh pages.

## The review

**The tables** were written from memory. The seven large ones proved to be, byte for byte, in Debian's libvpx. To keep them so, a test gives both decoders 12,000 small frames of random
modes, vectors and levels. We then made each entry that the test should reach wrong by one, up and down, which is 3,344 faults. It caught all but 25. Sixteen of those are in eight mode
probabilities that no frame of ours can use. The other nine were caught when wrong by three.

**The decoder** was read line by line, and libFuzzer ran 60,000 scripts of damaged frames under ASan and UBSan. Neither found a fault of memory, or pixels that depend on what came before.
It did ignore VP8's flag for a frame that is not to be shown, and now refuses such a frame. The codec's tests pass on an emulated x86-64 that has only SSE2.

**Faint lights** came only from key frames: none in 768 sightings on each clip in inter frames. These are lights of 8 by 8 pixels, 40 levels redder, at any offset from the blocks, in one-packet key frames.

| colour's quantiser | faint of 768, drawn road | highway | the view, in pixels |
| --- | --- | --- | --- |
| as for brightness | 58 | 10 | 18,950 and 35,580 |
| rounded evenly | 48 | 10 | 18,930 and 35,540 |
| 15 indices finer for a block's first coefficient | 44 | 11 | 18,470 and 34,980 |
| 15 finer for its others | 32 | 6 | 18,910 and 35,580 |
| **15 finer for both, in key frames only** | 15 | 3 | 18,420 and 34,890 |

VP8 allows no larger offset. With noise added, which was not used to choose, the counts fell from 39 and 13 to 21 and 0. The table of sharpness above is from before this change.

## Between real cars

Median ages in ms from `picture_age.py` on the noisy clip, in three turns of 4 s each.

| | 0.2.0 | with libvpx's tiles | now |
| --- | --- | --- | --- |
| raw output | 16.4, 16.7, 16.0 | 10.5, 11.0, 9.4 | 9.1, 9.6, 8.6 |
| its sender, % of a core | 28, 29, 27 | 29, 32, 26 | 26, 28, 26 |
| an RTP player | 15.7, 15.6, 16.1 | 21.7, 16.4, 17.7 | 18.2, 16.4, 14.9 |
| its receiver, % of a core | 1.8, 1.7, 2.0 | 36, 32, 35 | 31, 30, 29 |

Under `run`, with one thread for each codec, the first packet left after 1.55 ms in place of 1.95 to 2.25, where `sim` charges 0.8. Decoding after a repair took 0.95 to 1.05 ms in place
of 1.1 to 1.5, where it charges 0.67. A grant takes 0.25 ms that `sim` does not charge: 0.10 to wake the sender, 0.13 in its core and 0.02 to send.

## Two figures that seemed to have slipped

**V4L2 NV12** had gone from 0.37 ms to 0.53. The mock camera had begun to copy a picture after its timestamp. With the old mock, the same program took 0.27 and 0.31 ms against 0.41
and 0.50. The mock now copies only a picture that has changed.

**H.264 passed through** had gone from 0.87 ms to 1.13. A frame that came in one burst was read for 0.5 ms, then sent but for its last packet, and then proved. Its pieces now leave before it is
read (5ced521). The first packet reaches the receiver after 0.23 ms in place of 0.70. Over loopback the median is 1.01, 1.06 and 0.94 ms, against 1.13, 1.12 and 1.07 before, and
0.96, 1.16 and 0.93 for 0.2.0.
