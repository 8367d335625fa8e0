# A lone stream's frames shrink while that pays

**Decision.** Each receiver's lasting misses call for a size. Frames take the size that most receivers call for. A weak receiver alone gets one small frame in five,
from a ration that the car keeps across its streams. On a channel that strangers fill, frames keep their size and short messages are fewer.

**Status.** It stands. It adds to [small frames](small-frames.md), which are for bursts.

**Problem.** Under scattered loss a third of all frames lack a packet, and three receivers' repairs cost twice the cap. Behind a slow cell the repairs are late. Neither is a burst,
so frames kept their size, and 10 to 25% were missed. A frame of four packets is damaged a quarter as often.

Figures are missed frames in percent under `sim`, with one receiver and three. Unless they say otherwise they are of seed 1, on a few convoys of each scenario. Commit 83828b5a has the trials' switches.

## How far

Frames shrink until 4% are missed outside bursts, which is what an ordinary street's three receivers miss anyway. The first four misses beyond that change nothing.

We first let the aim rise as frames shrank, from 3% to 6%, since the last bytes cost the most sharpness. The trials below have that rule. With it an ordinary street missed 0.5 to 0.8 points less on two clips,
but at 3.0 to 3.3 Mbps and for 0.4 to 1.6 dB, which does not pay. An aim from 4.2 to 6% left that street alone, but missed 9.8% behind slow legs, where a fixed aim misses about 9.0. So the simpler rule stayed. An ordinary street with three receivers then averages 3.4 Mbps.

These are 24 s of two clips that are not held back, with three receivers under scattered loss. The dB are of what was on the screen, so a missed frame scores as what stood there.

| least size allowed | Mbps | missed | suburb: mean dB, worst 1% | day-freeway: mean dB, worst 1% |
| --- | --- | --- | --- | --- |
| full | 4.0 | 26.9, 23.4 | 39.0, 21.4 | 46.7, 19.9 |
| 69% | 2.8 | 19.3, 19.6 | 39.3, 23.8 | 46.5, 20.2 |
| 47% | 1.9 | 15.3, 14.7 | 37.5, 24.4 | 45.3, 20.3 |
| **four packets** | 1.2 | 10.3, 9.4 | 35.1, 25.1 | 43.8, 20.9 |

The first third of the bytes costs nothing on the screen. The rest costs 3 to 4 dB of the mean, where 0.7.0's codec gave up 6, and the worst pictures get better at each step.
By the mean alone we would stop at 69%. We go on because a driver is misled by a stale picture and not by a soft one, and every frame stays true.

## Whose misses

| frames follow | scattered | slow legs | edge zone | reference street |
| --- | --- | --- | --- | --- |
| nothing | 11.1, 24.8 | 12.3, 10.2 | 9.8, 10.4 | 3.6, 6.1 |
| the receiver that misses least | 6.6, 10.8 | 7.9, 5.9 | 6.6, 7.4 | 3.6, 5.8 |
| the mean of all | 6.5, 10.0 | 7.9, 5.6 | 6.6, 6.9 | 3.6, 5.6 |

The mean is better, but one receiver with 30% loss then took everyone's frames to four packets, past the ration. So it is the median, which one receiver cannot move.

## One weak viewer

The old ration allowed 12.6 s of each minute in stretches of 4.8 s, and began anew with each stream. Looks of 10 s therefore never used it up.
This is 40 s of `suburb` in looks of 8 to 12 s, where the third viewer loses 30% of its packets.

| way | sound viewers: small, dB | weak viewer: missed, blank, dB | sum of the three dB |
| --- | --- | --- | --- |
| stretches, anew with each stream | 76%, 35.6 | 74%, 22%, 26.0 | 97.2 |
| stretches, from a ration that the car keeps | 65%, 36.3 | 81%, 37%, 24.1 | 96.7 |
| **2.8 s at once and then one frame in five, which the car keeps** | 46%, 37.9 | 85%, 40%, 23.6 | 99.4 |
| that, and only the small frames refer to what the weak viewer has | 47%, 37.9 | 85%, 44%, 23.0 | 98.7 |

The trial saved 3 s. With generated frames over 90 s, the sound viewers' small frames were 61, 39 and 29% in the first three ways. The bucket also replaced eight constants by two.

**Wrong guess.** We expected small frames to give the weak viewer most of its picture. Even with nearly all of them small it missed three in four: a frame of four packets arrives whole
a quarter of the time, and a stream of 1.5 Mbps pays for only four repairs a second. Frames of one or two packets for that viewer are the next thing to try.

## Among strangers

In the lab's `crowding`, loss grows with the bytes that are not video. Each row adds to the one above. These are four convoys for 25 s, at 0.3 and 0.5.

| | missed | Mbps |
| --- | --- | --- |
| frames shrink, as on any street | 16.9, 18.8 | 1.5, 1.2 |
| they do not, and every second frame is acknowledged | 15.5, 16.0 | 3.9, 4.0 |
| routine feedback every 225 ms, in place of 100 | 14.3, 14.3 | |
| one copy of a request | 12.8, 12.8 | |
| no doubts are told | 11.5, 10.9 | |

The sign of a busy channel was first the whole load. But small frames lower that, so a stream that had shrunk no longer saw why it should not. It is now the load that is not decoded video.
A threshold of 12% in place of 20% kept full frames at a crowding of 0.1, and missed 0.65 points more there. All this rests on the lab's model, and needs a radio that reads the load.

## The checker

It knew only bursts and heavy loss as trouble. A frame may now also be small while a receiver has missed, in the last 10 s and outside bursts, 1.5% over the root of the frame's share of the usual size. The product aims at 4%.
So a little trouble excuses only a little shrinking, and none is excused for long after it. It counts true misses, and the sender goes by the chances that it gave its repairs.
