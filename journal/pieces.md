# Frames in pieces: overlapping the encoder, the radio and the decoder

**Problem.** The reference street allows 4 ms before the first packet and nothing for decoding. With a real car's 8 ms of camera, 6 of
encoding and 2.5 of decoding, one receiver missed 9.3% of frames and not 4.2%. Before changing anything we added those times to the lab, and
a breakdown of each frame's age to the checker (08c7666).

All figures are from `sim` on `real-street`, and missed frames are in percent. Seeds 101 to 104 were used to choose, and 22001 to 22003 only to report.

## Where the time went

Means in ms, for one receiver at a fixed size, on the reporting seeds. Only shown frames count, so the two cellular legs of a repair look
quicker when there is less time for them.

| stage | whole, before | after | repaired, before | after |
| --- | --- | --- | --- | --- |
| camera | 8.0 | 8.0 | 8.0 | 8.0 |
| encoding, until the first packet | 6.0 | @WE | 6.0 | @RE |
| the radio; for a repair, until the request | 8.5 | @WR | 7.1 | @RN |
| the request | | | 2.3 | @RQ |
| cellular, up and down | | | 15.7 | @RC |
| decoding, after the last packet | 2.5 | @WD | 2.5 | @RD |

| missed | before | after | must | aim |
| --- | --- | --- | --- | --- |
| one receiver, fixed size | 9.32 | @M1 | 6.1 | 5.0 |
| three receivers, fixed size | 10.59 | @M3 | 8.0 | 7.2 |
| one receiver, adaptive | 7.67 | @A1 | 4.2 | 3.2 |
| three receivers, adaptive | 9.03 | @A3 | 6.6 | 5.8 |

[What is left](milliseconds-left.md) says why the aims were missed.

## Full packets, or a short one at the end of each piece

A piece's last bytes can wait for the next piece to fill their packet, or leave at once in a short one. Waiting delays them, and a lost
packet then often spoils two pieces, so more is decoded after the repair.

We measured the most that short packets could gain, by cutting the stand-in frames exactly at packets' ends, which gives their benefit with
none of their cost. It was a switch in a scratch build.

| one receiver, seeds 101 and 102 | full packets | cut at packets' ends |
| --- | --- | --- |
| 6 ms an encode | 5.85 | 5.69 |
| 9.5 ms | 7.50 | 7.23 |

Real short packets would add two or three to a frame's fifteen. On 802.11p about 0.3 ms of a full packet's 0.7 is fixed, so that is some 7%
more airtime, which a shared channel cannot spare. They would also make repairs dearer. We kept full packets, and did not build the other.
A packet's header says where the first piece in it begins, so pieces beyond a gap are still found.

The second row matters more than the choice: **once encoding is slower than the radio, each further millisecond costs almost half a point.**

## A count that is not known yet

| option | verdict |
| --- | --- |
| the encoder's guess at the count, in each header | It says nothing of pauses, so they would be learnt as stalls of the link, and a lost last packet would wait them out. Not built. |
| only a flag on the last packet | Losing that one packet would leave the end unknown, which is the common case. Not built. |
| **the count so far, and a flag that more follows** | Chosen. It tells exactly where a pause can be, and the last piece's packets all have the true count. |

The link's pace and stalls are learnt only between packets that left together. If the whole last piece is lost, the receiver asks for "the
rest" when frames usually end. An encoder that hiccups makes it ask wrongly, but the sender knows when it finished, and ignores that. This is the rule
that already covered a slow camera and a request for a whole frame. The header kept its 14 bytes.

## A tag for each piece

One tag at the end of the frame would have been 200 bytes cheaper with three receivers. But another receiver has the stream's key. It could
forge an early piece, let the frame stay incomplete so that no tag is ever checked, and so leave its bytes in a decoder that later frames are
shown from. So each piece has tags, and only for the receivers that there are. The label went into GMAC's nonce, which also saved a copy.

A frame now says what it covers, so a one-packet frame holds 1,100 bytes of video and not 1,120.

## What went wrong

- The stand-in frames are the first in the lab to be acknowledged without being VP8. The ledger at once counted 24 times too many rescues: it had
  taken every codec but ours for a chain, in which one repair rescues all later frames.
- With decoding charged, the fault search found receivers that woke from a pause, decoded a hundred stale frames, and so missed fresh
  ones. A real car has the same core. Such a backlog is now dropped if the encoder follows acknowledgements.
- A stream's first frame cannot be sent in pieces, because its welcomes go first and lend from what the whole frame earns. It is gathered.
