# The street at 0.8.0

**Status.** The limits on missed frames and on bills hold on average. **The limits on the search, on real cars and on the flooded cars' late repairs are missed.**

## Missed frames and bills

These are percentages under `sim --adaptive on`, on the fresh seeds 8401, 8402 and 8403, at a220ad0a to 6e80e568. A semicolon parts one receiver from three. Misses are bold.

| scenario | limit | figures | Mbps |
| --- | --- | --- | --- |
| `real-street` | 5.1; 7.1 | **5.11**, 4.83, 4.84; 6.74, 6.91, **7.20** | 3.9; 3.3 |
| `real-scattered` | 6.5; 11 | 5.9, 5.9, 5.4; 10.4, 10.1, 9.9 | 1.6; 1.2 |
| `real-slow` | 9; 10 | 7.0, 8.1, 7.5; 8.0, 8.5, 6.7 | 1.5 |
| `edge-street` | 8; 9 | 6.9, 6.8, 6.6; 8.3, 7.1, 7.7 | 1.8 to 2.2 |
| `crowding` at 0.3 | 11.5 | **13.3**, 10.3, 10.8, of which the mean is 11.5 | 3.8 |
| `crowding` at 0.5 | 14.5 | **15.6**, 11.2, 14.4 | 3.8 |
| `weak-viewer`, shown frames that are small | it was 70 | 47, 41, 47, and its three viewers miss 35 | 2.4 |
| the bill of `edge-street` with both paths | 0.48 | 0.477, 0.465, 0.432 | 3.9 |
| the points that cellular then saves | it was about 0.1 | 0.13, 0.10, 0.03 | |
| the bill of `far-cloud` | 0.7 | 0.59, 0.62, 0.64 | 1.9 |

No run broke a promise. We took seed 8401 of `crowding` for a regression, but it gives the same figures at 35a9f257, and seed 8301 still gives 11.0 and 11.6. Its radio loses 5.2% where that one's loses 4.0.
Seeds 980101 to 980103 compare with 0.7.0 on the same draws. `real-street` then misses 5.06 and 6.75 against 5.17 and 7.11, and `crowding` 10.0 and 12.0 against 14.5 and 21.6.

**The cost is sharpness.** On the three hard streets only a quarter to two fifths of the picture has full resolution. On the detailed clip `town` the screen [loses 9 dB](long-shots.md#each-change).
The sender does not weigh that. This is not done, and it is within reach. Behind slow legs, 62% of the repair bytes that are still bought come late, because the fifth promise wants rescues there.

## Real processes

These are means of three seeds of 17 s with `town`, at d2f57857, on an idle machine. The peers keep 4 Mbps, where the cars send under 2.

| missed, % | real cars | `sim` | GStreamer | SRT | of the better peer's |
| --- | --- | --- | --- | --- | --- |
| `real-scattered` | 7.1; 11.0 | 6.8; 11.2 | 18.6; 29.2 | 19.7; 29.9 | 0.38; 0.38 |
| `real-slow` | 12.7; 10.5 | 12.6; 10.0 | 17.3; 15.3 | 17.3; 15.3 | 0.74; 0.69 |
| `edge-street` | 12.4; 10.0 | 12.2; 9.6 | 17.3; 15.6 | 17.2; 15.1 | 0.72; 0.66 |

So the aim of a half holds only under scattered loss. Real cars were not run under `crowding`, which that benchmark's radio lacks.

**On `real-street`, real cars are 0.7 points over `sim` with one receiver, and 0.5 to 0.6 with three. The limit is 0.5.** That is three turns of 60 s at 1a84f4d3, which ranged from 0.3 to 1.1.
The first packet leaves after 1.1 to 1.7 ms where `sim` charges 0.7. Decoding after a repair adds 0.4 ms, and waking the sender and the relay 0.3. [That is above the least](real-cars-on-hard-streets.md#each-stage), so it is not out of reach, but we found nothing more to take.

**In the flood under `run`, 14.8, 15.05 and 14.4% of repair bytes were late, against a limit of 15. The flooded cars alone had 16.0 to 16.6%.** The emulator itself ran 1.6 to 2.3 ms late at p99, and we did not part its share from the product's.

## The search

**Of seeds 84000000000 to 84000001099, 18 failed, which is 1.6%. The limit is 0.1%.** The first 550 ran at or just after a220ad0a and had 4 failures, and the rest at 6e80e568.
The last count was 17 of 1,500 other seeds, so the mends below show no gain in this figure. We ran 14 of the 18 at 35a9f257 too, and 12 failed there.

| seeds | kind | what stands in the way |
| ---: | --- | --- |
| 8 | A whole frame was withheld in doubt. In one, a stream also did not start. Seven had frames of a fixed size on slots, and one had 0.25 Mbps among six streams. | [Only a radio that says when it sent can end it](clocks-in-doubt.md), unless the first promise rests on a setting. This kind alone is seven times the limit. |
| 4 | A stream of 0.5 to 1 Mbps on a shared channel had no rescue. | Of the easy chances in those breaches, 55 to 95% were refused for their cost. The checker finds room by what was spent, and the sender must also keep room for windows that are still open. A better pace may exist. |
| 1 | A slow stream behind a window of 20 ms had no rescue (0346). | It noticed 118 of its 218 misses too late, and for another 85 the request was lost or too late. |
| 1 | A sound cell had no repair for 4.5 s (0684). | All 40 of its last refusals were for lateness. In 83000001386 the best chance was 0.47. The search wants a repair where [we buy none](long-shots.md), and we loosened neither. |
| 2 | A stopped car said so late. | 0344 is mended. In 1086 its sender had already reached a limit, so it had no repairs. It asked only every 5 s, and one answer was lost. Asking more often would do, and is not done. |
| 1 | The ledger was 4% short (0703). | Both cars' disks went back 8 s, and their only relay was cut off and lost its disk. It was not traced further. |
| 1 | The ledger had 260 frames rescued, and the meter 66 (1068). | It has resends on a shared channel. It was not traced. |

With `--limits`, 4 of seeds 8500 to 8749 failed, all as at 35a9f257. Two are slow streams on a shared channel, and one has streams with fixed key frames. In the last, the checker counts a restarted receiver's frames wrongly.

## What was mended

**A slow encoder allows for the radio's window.** Encoding may take half of the time that is left, and the window of a radio with slots is now taken off first.
Of 64 scenarios of the search whose slow encoder may shrink its frames on described slots, 11 failed before and 4 after. Three of those four have 0.5 Mbps or less, and withheld a frame. These are four convoys for 8 s:

| window, camera and encoder, ms | missed, % | share of the picture that is sharp |
| --- | --- | --- |
| 20, 8, 6 | 5.6, unchanged | 1 |
| 20, 8, 20 | 15.7 to 6.0 | 1 to 0.23 |
| 10, 8, 24 | 7.6 to 5.9 | 0.99 to 0.23 |
| 10, 8, 18 | 6.0 to 7.6 | 1 to 0.99 |

The last row is worse, on this one short seed. We expected the change to halve the search's failures, but most of the fresh ones cannot shrink.

**A receiver whose sender has stopped asks for its own settings at once.** Its path ended before the relay could tell it of its own stop. It waited 2.5 s, asked a dead relay, and waited 2 s more (83000001005).
Our first mend only asked sooner. In 84000000344 the relay that answered had no news, and the next question was 5 s away. So it now asks at once, and again after 2.5 s.

**A relay that returns is tried at the pace of a new trouble.** After a long outage its tries kept their gap of 1.5 s though it had just answered, so one lost message broke the promise.
With one of nine relays returning and 3% loss on cellular, waits over 2 s fell from 13 to 6 of 180 at 4 Mbps, and from 53 to 15 at 1 Mbps. A lost attach, or a lost answer to it, still costs a whole sweep of 1 to 1.5 s.

**A frame is dated by when the driver sent it.** A sender that was held up for 20 ms between its clock and the radio resent all 16 packets, for a request from meanwhile. It now resends none.

## What could not be repeated

- **A new stream's 8.3%.** Three real convoys began streams of under 1.2 s for 30 s, while their processes were stopped 2,249 times for 10 to 56 ms. The worst share was 5.8%.
  The check from outside counts nothing for a frame of which only a part was aired, and the excess was about half a frame. That would explain it, and is not proved.
- **A receiver without rescues on `busy-street`.** Seeds 8401 and 8402 held, with 1,176 viewings of a minute.
- **A wait of 3.5 s for a returning relay with no loss.** The longest of 240 took 1.55 s.

## Two bounds of 0.7.0

Both stand as expected failures beside looser bounds. After three late repairs, a slow stream's rescue takes up to 6 s in place of 4, since it pays for about one repair a second among three receivers.
Among seven streams that resend, cellular rescues one frame for 34 in place of 25. [That ratio can be bought, but saves no frame](long-shots.md#beside-resends).
