# The codec at 0.8.0

**Status.** The limits hold as means on a processor with AVX2. The misses are bold. ARM64 was never timed.

"Held" means the seven real clips that nothing was tuned on. The first row and the real cars are new here, and the rest are from [the codec's last change](calm-filter.md).

| against 0.7.0 | limit | aim | measured |
| --- | --- | --- | --- |
| bytes for the same PSNR over the whole picture, held | 75% | 55% | 48 to 61%, and 67% in the worst cell of any clip. The aim is missed at 4 Mbps. |
| the same in the band, as shipped | 78% | 55% | means of 59 to 69%. **The winter road at 1 Mbps needs 130%, and one other cell 81%.** |
| x264 at the same speed needs | 2.1 times | 3 | 2.18, 2.55 and 3.03 at 4, 2 and 1 Mbps |
| the first packet on real cars | 0.15 ms more | less | 1.1 to 1.4 ms against 1.6 to 1.8 at a fixed size, and 1.3 to 1.7 against 1.65 to 1.75 with the defaults |
| the same with only SSSE3, by the encoder alone | | | **0.2 to 0.85 ms more for reduced frames** |
| from a repair to the screen, on real cars | 0.15 ms more | less | 0.82 to 1.12 ms against 0.94 to 1.21. The worst pair of runs is 0.14 more. |
| encoding, and decoding, on one core | 1.15 times | 1 | 0.89 and 1.01. With SSSE3 they are 1.11 and 1.14. |
| the smallest true frame of the town, and the forest | 3,300 and 7,500 B | two packets on the median clip | 2,080 and 3,570, and 1,430 on the median clip. These clips were tuned on. |

## The whole picture

Both releases' encoders were built with the band's favour taken out: `kBandStepShare` of 1, no coarsest step, no reduced frames, and in ours no guard. Each coded 40 pictures of each clip under rate control, taking every first, third or sixth picture, and the last 30 were scored.
0.7.0 ran at ten rates from 0.5 to 12 Mbps, and its bytes at our PSNR were interpolated. Six of its 210 runs left a frame unsent, and were left out. No cell needed extrapolation.

| reference's age | % of 0.7.0's bytes at 4, 2, 1 and 0.5 Mbps, as geometric means |
| --- | --- |
| 1 | 61, 54, 49, 50 |
| 3 | 59, 50, 49, 51 |
| 6 | 59, 50, 50, 48 |

The clips' own means are 49 to 57%. [The first design](own-format.md#the-result-on-the-seven-other-clips) had 51 to 55% at 4 Mbps, before it was made quicker. The program that measured this was written anew, so small differences from that table mean little.

## Real cars

The two releases took three turns each on an idle machine of 32 cores. The lone streams are of 1a84f4d3, with two seeds of 30 s in each turn, and the shared channel is of 192bf783, for 12 s. Each cell has the three turns.

| missed, % | 0.7.0 | 0.8.0 | `sim` of 0.8.0 |
| --- | --- | --- | --- |
| fixed size, one receiver | 9.16, 8.55, 7.21 | 8.53, 7.93, 7.01 | 8.26, 7.13, 5.94 |
| fixed size, three | 6.97, 10.42, 7.30 | 7.04, 9.60, 6.99 | 6.37, 8.91, 6.56 |
| the defaults, one | 8.32, 6.82, 6.45 | 8.32, 6.88, 6.03 | 7.52, 6.15, 5.37 |
| the defaults, three | 6.41, 9.70, 6.93 | 6.23, 9.14, 6.34 | 5.83, 8.44, 5.93 |
| six towns on one channel | 15.9, 14.4, 17.9 | 1.7, 1.0, 4.2 | |

So a lone stream misses no more than 0.7.0's on average, and two of the twelve pairs are up to 0.07 points worse. The host was busy in 0.7.0's second turn, which flatters ours there. At a fixed size the screen gains 1.8 dB.
A shared channel misses far fewer, but that gain is also the channel's own work, and we did not part the two. [A jam with the town's clip](admitting-by-true-size.md#on-real-processes) misses as many as before.

## What stands in the way, and what it cost

- **The band on the winter road.** At that rate 0.7.0 reduces the picture and we keep it whole. Any threshold leaves such a rate for some clip.
- **Three times x264 at 4 Mbps.** Some twenty further tools gained at most 2% each.
- **The first packet with SSSE3** is the price of the [exact ceiling](hard-ceiling.md). The second thread could make the road's reserve, and that is not done.
- **The ceiling** is exact for reduced frames. Whole frames, and pictures that come by rows, keep a threefold margin instead, since exactness would delay their first packet by over 1 ms.
- A dashcam's own H.265 still takes 26 to 31 ms to decode. The figure was corrected, and the decoder is no quicker.
