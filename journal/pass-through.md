# H.264 over RTP, passed through

The CAVLC walk and the parse-only decoder were replaced by a whole decode: see [live only on evidence](liveness.md). The walk has since [returned as a check](replays.md#a-slice-that-runs-on).

**Decision.** H.264 is passed through by our own RTP code, which proves each frame whole.

**Status.** It stands in part. [A later entry](h264-cameras.md) chooses the default for cameras that give H.264.

## A library, or our own

The gateway must work without sockets or a clock, like the other cores, and must hand over a frame the moment that it is
whole. Debian 12's candidates were judged from their headers and licence files, and none was benchmarked.

| library | why not |
| --- | --- |
| oRTP 5.1 | GPL-3; names H.264 as a payload type but has no depacketiser |
| ccRTP 2.0 | GPL with an exception; no H.264 payload format |
| libre 1.1 | BSD, but this version has no H.264 payload format, which leaves a 12-byte header to gain |
| GStreamer's `rtph264depay` | needs a pipeline and its threads in every car, and would still leave capture time and withholding to us |
| libavformat | GPL as Debian builds it |

So the header and RFC 6184's two packet forms are our own, in about 150 lines. The tests hold them against the real
ffmpeg and GStreamer at both ends.

## Where a frame ends

| option | wait | risk |
| --- | --- | --- |
| the next timestamp | 33 ms of the 50 | none |
| always believe the marker bit | none | a marker on every unit tears each frame of several slices; no markers, no frames |
| a fixed pause after any slice | the pause | a sender that paces its packets tears frames |
| learn from the stream (a46eea3) | none with right markers; 2 ms with a fixed slice layout; else 33 ms | only an encoder that changes its habit |
| **count the macroblocks** | 0.3 ms of parsing, or 2.5 with CABAC | none; video that the parser cannot read waits 33 ms |

Each shortcut had first to be right about a key frame, and was dropped for good once wrong. That still let one torn
frame through, so it gave way to counting macroblocks: see [the independent reading](independent-reading.md).
The first version also took an SPS or PPS for the start of the next frame. The standard allows them
between the slices of one picture, so they now wait for the next slice, which says where they belong.

The first version also asked for a key frame on a camera's very first packet, while that key frame was arriving. A test
that counts requests found it.

## Proving a frame whole in under a millisecond

RTP in to RTP out should add under 1 ms at p99, and counting macroblocks had taken that to 3 ms. The first slice of four and a whole frame
differ in no header, and no profile limits a picture to one slice. So someone must read the slice before its last packet reaches the
player, and on loopback there is little to hide that behind. The proof had to get quicker. Milliseconds for a frame at 4 Mbps, p50 / p99, where
the slowest are key frames:

| reader of CAVLC | test pattern, 720p | highway clip, Baseline |
| --- | --- | --- |
| OpenH264's parse-only mode | 0.53 / 1.28 | 0.93 / 2.18 |
| our own walk, which keeps no vectors or levels | 0.33 / 0.71 | 0.57 / 1.58 |
| with the bit window in a register | 0.26 / 0.58 | 0.48 / 1.22 |
| the same at `-O3 -march=native` | 0.28 / 0.61 | 0.48 / 1.33 |
| **with one look-up for a whole block of up to 12 bits** | 0.24 / 0.52 | 0.27 / 0.86 |
| up to 16 bits, in a table 16 times the size | 0.24 / 0.52 | 0.26 / 0.80 |

The guess that the first walk would be four times quicker than OpenH264 was wrong: both spend their time on mispredicted branches, which
only the table removes. The walk counts a slice only if its codes end on the unit's very last bit, so a fault in it makes a frame wait
rather than tear. It found the end of every picture in the undamaged CAVLC streams without B-frames in OpenH264's `res` folder, most of them
conformance streams. It also needs no earlier frame, so it reads on after a loss.

The walk then still left p99 just over the target, so it now runs as a slice's packets arrive, 512 bytes behind the newest. From RTP in to RTP
out (`rtp_latency.py`, four cores of a busy machine, p99 of runs of 20 to 30 s):

| | CAVLC | CABAC |
| --- | --- | --- |
| OpenH264 | 1.7 to 2.3 ms | 4.6 to 5.7 ms |
| the walk, once a slice is whole | 0.93 to 1.12 ms | the same |
| **the walk, as packets arrive** | 0.82 to 1.03 ms, median 0.9 | the same |

That benchmark sends a frame in one burst. A camera whose packets are spaced by its network leaves only the last of them to read.

Two designs were not built:

- **Sending all but the last packet during the proof.** On loopback it could save at most the 0.3 ms that the rest of the path takes. On a
  radio it would hide the proof behind the frame's airtime, but whenever the proof is the longer, receivers would ask for that packet. And a
  frame that failed its proof would have to be withdrawn from the sender's repairs.
- **A walk of our own for CABAC.** Each of a key frame's half a million decisions depends on the last, so it could not reach 1 ms.

## Capture time

Taking a frame's arrival for its capture would make a stalled encoder's backlog look fresh, which breaks the first
promise. RTCP sender reports would give the camera's wall clock, which we do not trust. So timestamps give the spacing,
and the quickest frame gives the offset, less a declared delay. The offset may slip by 0.2%, twice the gap between
29.97 and 30 frames a second.

## A player that is not ours

ffplay and GStreamer show whatever they decode, and keep the last picture when nothing comes. Both break the first
promise. The first design (to b64ca6a) held a late reference until a fresh frame could follow at once, so that the player
never rested on it. But the player still drew it: 282 of 100,606 frames in one long run of the check from outside.

VP8 has a bit for this. With `show_frame` cleared, ffmpeg 5.1 and GStreamer 1.22 decode the frame and draw nothing; before,
they drew 85 and 82 pictures where 65 and 62 were fresh (`test_rtp.py`). For H.264, 60 frames went to three decoders with four of
them to be hidden:

| means | hidden, of 4: ffmpeg, `avdec_h264`, `openh264dec` |
| --- | --- |
| the next frame's timestamp, or one a second old | 0, 0, 0 |
| a full-frame freeze SEI before it | 0, 0, 0 |
| one access unit with the next frame | 0, 3, 0; `avdec_h264` then drew 45 damaged pictures |
| **withhold everything until a key frame, and ask for one at once** | nothing late is sent |

Rewriting picture order counts and re-encoding were not tried, since frames must leave byte for byte as sent.
On `pass-through` (60 s, seeds 21 to 23) withholding took missed frames from 10.5% to 11.8%, against 31.8% without repair: the ratio
went from 0.33 to 0.37. The lab's display had been kinder than the real output in a second way, by playing on after a lost view with no key
frame. Both now share `PlayerChain`.

Asking for a key frame makes the transport forget what it has handed over. Asked from the view's thread, that could strike out a key
frame that was already on its way to the screen, so the request is dropped if one has been offered since.

A lost view is covered by a key frame that says so. That frame is written as raw macroblocks,
55 kB at 256 by 144, because that needs no H.264 encoder in the car. It costs the player its references, so video resumes
only at a key frame; after 200 ms without a frame, a passed-through stream nearly always needs one anyway.

The cost of believing timestamps showed when the manual's own example was tried. `ffmpeg -re` on a clip delivered frames
up to 570 ms behind their timestamps, and 251 of 358 were shown on a loss-free link. Paced by the `realtime` filter
instead, none was late. The gateway was right and the example was changed. The log now says when frames arrive already old.

## How often to ask for a key frame

Simulated on the reference street (20 convoys, 60 s, seeds 1 and 2), with a key frame each second and on request:

| least gap between key frames | missed, no repair | missed, with repair | ratio |
| --- | --- | --- | --- |
| 33 or 66 ms | 30.3% | 14.1% | 0.465 |
| **100 ms** | 31.3% | 14.5% | 0.465 |
| 200 ms | 40.8% | 18.3% | 0.449 |

The longest gap has the best ratio and the worst video, so the ratio did not decide. Below 100 ms there is little to
gain, and a key frame is three times the size of the others.

## Asking before the next frame

A receiver knows that its chain is broken only at the frame's deadline, 50 ms after capture, and by then the next frame has been made. The sender
knows at about 15 ms, when it refuses the repair. Missed frames in `sim`, over 60 s on seeds 101 and 102:

| the sender wants a key frame | `pass-through` | with one receiver | without `stock_player` | stream bytes |
| --- | --- | --- | --- | --- |
| only on a receiver's word | 11.37% | 6.41% | 10.20% | 1 |
| **also when it refuses anyone** | 9.86% | 6.32% | 8.53% | 1.008 |
| the same, outside bursts only | 9.85% | 6.33% | 8.52% | 1.008 |
| only when it refuses everyone | 10.88% | 6.33% | 9.66% | 1.002 |
| also when a repair's chance is under 70% | 9.92% | 6.32% | 8.60% | 1.013 |
| or under 85% | 10.15% | 6.32% | 8.89% | 1.033 |

We had expected a gain from guessing early, but a needless key frame is three times as likely to lose a packet, and uses up the next 100 ms.
Valuing a chained frame at less, now that its loss costs less, gained nothing (9.88% with one dependant, 9.96% with 0.3). With `--repair off`
no one asks and so no one is refused: part of the ratio now comes from earlier key frames, not from repairs.

This also showed that the lab flattered the product. Its camera looks for a wish at each capture, but the real gateway looked only when RTP
arrived, which is just after the encoder has made the frame that should have been the key. The car's loop now calls the gateway as soon as there is a wish.
