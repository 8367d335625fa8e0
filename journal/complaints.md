# Complaints in place of acknowledgements

## The problem

In `jam`, 25% of the frames that were sent were missed, and 13% of safety beacons were lost. We counted every datagram on the air, and every pair that overlapped (seed 1, 30 s):

| a second | sent | overlapped by video | by a beacon |
| --- | --- | --- | --- |
| video | 639 | 14.6 | 21.4 |
| feedback, mostly acknowledgements | 242 | 15.7 | 8.9 |
| offers | 95 | 5.9 | 3.4 |
| notices | 92 | 4.9 | 3.5 |
| requests, at voice priority | 88 | 0.9 | 0 |

A short datagram collides as often as a long one, since a collision is two equal backoffs. Yet fewer acknowledgements make references older, and then a frame needs a second packet.

## The decision

Among other streams a viewer speaks only when a frame fails, and silence acknowledges. References are then one picture old, where they were two or three.
The viewer says in each feedback which rule it follows, since it and its sender may hear different streams. That takes no byte: the mask's bit for the newest frame was always set.
A lone stream keeps its acknowledgements. Its frames are large anyway, and a lost complaint would cost it a second frame.

## What each change gave

Commit 9508ebbe has the switches. These are percent under `sim`, with the second fit of [true frames](true-frames.md). A run differs from the next by about a point.

| change | scenario | figure | without | with |
| --- | --- | --- | --- | --- |
| the second fit, with acknowledgements | `jam`, 30 s | missed of those sent | 26.1 | 23.4 (with wider guards) |
| complaints | `jam`, 30 s | missed; of those sent; blank; beacons | 67.2; 23.4; 34.7; 12.3 | 51.3; 16.3; 31.6; 11.3 |
| complaints | `jam`, both paths, 2 x 40 s | the same | 62.8; 6.4; 34.8; 14.4 | 50.8; 4.4; 33.0; 13.4 |
| complaints | `passing`, 30 s | missed; beacons | 14.1; 9.8 | 13.2; 9.4 |
| complaints | `passing`, both paths, 2 x 40 s | missed; beacons | 1.4; 10.7 | 1.6; 9.8 |
| complaints, with the first fit | `jam-nr`, 40 s | missed | 12.1 | 10.6 |
| offers every 480 ms in company, not 230 | `passing`, 2 x 40 s | missed | 13.2 | 13.1 |
| that, and feedback every 400 ms | `jam`, 30 s | blank; beacons | 31.6; 11.3 | 29.1; 10.2 |

Offers are now rarer only among eight streams or more, where that pays. With any company, seed 30 of the fault search broke `withheld_in_doubt`: a frame was whole after 49.5 ms, with the clocks 0.4 ms in doubt.
That is the known issue A35, which this does not mend.

With the first fit, complaints gave `jam` only a point, because no frame fitted one packet either way.

## All together, on fresh seeds

The old product and the new ran by turns on a quiet machine, on seeds 301 to 303, both with the second fit (053df55d and c10259ab). A pair is cellular alone, and then both paths.

| | missed, before | after | of those sent, before | after | beacons, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `passing` | 14.7, 1.6 | 14.4, 1.6 | | | 9.9, 10.9 | 9.5, 10.1 |
| `passing-nr` | 7.3, 1.9 | 6.4, 2.0 | | | 0.9, 0.9 | 0.7, 0.7 |
| `passing` at 3% | 49, 42 | 40, 28 | 12.5, 2.8 | 11.0, 1.8 | 7.5, 7.9 | 7.0, 7.3 |
| `jam` | 69, 65 | 64, 57 | 22.3, 5.5 | 19.7, 4.2 | 12.7, 13.7 | 11.5, 12.0 |
| its worst seed | 70, 66 | 66, 59 | 23.4, 6.6 | 21.0, 5.1 | 13.1, 14.2 | 12.0, 12.5 |
| `jam` on real processes, 25 s | 67, 61 | 55, 53 | 25.0, 6.5 | 20.9, 7.1 | 13.0, 14.2 | 12.3, 13.7 |
| `jam-nr` | 11.8, 9.8 | 8.9, 6.5 | 11.1, 7.3 | 8.6, 5.8 | 4.5, 5.0 | 2.5, 3.2 |
| `jam-nr` at a fixed size | 98, 97 | 98, 97 | 89, 82 | 93, 86 | 7.5, 8.5 | 6.9, 8.0 |

Lone streams are unchanged to the frame: `nr-v2x` misses 6.6% and `real-street` 6.8%. The gain in `jam` is smaller than in the trials, whose fit was kinder at an age of two pictures and whose runs were shorter.
Fixed streams in `jam-nr` lose four points more of what they send. We did not find why.

**On ns-3,** six real cars streamed the town to one viewer each for 10 s, by turns with 0.7.0 (`streams.py --streams 6 --receivers 1 --seconds 10`). 0.7.0 missed 12.3, 11.1 and 26.5%, and this build 2.8, 1.6 and 6.8.
That holds the new codec's gain too. All ran on four cores of a busy machine. `sim` missed 2.4% of 7 s with starts spread over a second, where the product before complaints missed 2.0.
With all six starting in the same instant it missed 24%, and 27 before, half of it before the first picture. So a start together is still slow.

**A forest overfills a jam.** A stream claims one packet until its frames show more, so at first three times too many begin, and each then has its 30 s. A waiting stream's key frames could give a first guess, at about a third of their size.

## What lost

- **Wider guards between turns** (up to 3 ms) gave four points while most frames had two packets, and nothing after the second fit. With resends they cost 1.4 points, since a frame waits longer.
- **Rarer feedback** makes the sender take its viewer for blind, and send more notices: 129 a second in place of 112. Only the offers became rarer.
- **Complaints in bursts too** cost about half a point, which is within the noise. They were left out, since a burst takes the complaint as well.
- **Halving more readily** (whenever it saves a tenth) lowers blank time from 28.9 to 25.5, and with resends takes beacons from 13.4 to 11.9. But all missed frames rise from 55 to 64. Halving less readily (a saving of 40%) misses 48, and is blank for 31, or 34.5 with resends. The rule stays at 30%.
- **A halved stream at 0.18 Mbps,** its true size, lowers blank time to 24. Under three relay faults a stream then took over 2 s to find a path, so the least rate stays at 0.25 Mbps.
- **All short messages at voice priority** gave 2 points of missed frames and 2 of beacons. **Video too** took beacons from 11.0 to 5.6. Both only win the race against the lab's beacons, which are at best effort.
  Real hazard warnings use that priority, and would meet our datagrams in a window of four slots. The lab has none, so we did not take a gain that it cannot price.
- **Key frames that wait up to 50 ms for each other** took two colliding streams from 93% missed to 81% (four seeds), and the swamped road from 89 to 86. One such stream alone misses 38%.
  A key frame that has waited is past its deadline, so no repair may follow, and its 44 packets seldom arrive whole. That is no cure, and it was left out.

## What stands in the way of 12% in `jam`

| `jam`, cellular alone, 2 x 40 s | missed of those sent | blank |
| --- | --- | --- |
| as it is | 16.7 | 29 |
| with no fades or bursts | 10.5 | 23 |
| with `channel_share = 0.1`, or about three streams | 11.1 | 87 |
| with no turns | 20.9 | 31 |

An almost empty channel is only a point under the limit, because the street and the beacons take 7.5% of packets. Cellular could mend those, but it rescues 0.35% of the frames that are due.
A stream of 0.29 Mbps earns 2.9 kB a second and lasts about 8 s, and a failover's reserve takes the first several seconds of that. So 10% of sent frames are refused for their cost while only 3.4% of the 8% is spent.
With resends, which need no budget, the jam misses about 4%.

## Only the built-in encoder

The library promises a program's own encoder that a safe frame has been decoded, and silence proves no such thing: up to 6 of 2,950 advices named a frame that a receiver never got.
Receivers of every other codec now acknowledge as before, and the sender presumes nothing for them, whatever they say. The same check then found 0 of 2,954.

Notices to receivers that ask for a frame which was never made had been switched off under a car's limit. They are now rationed for everyone, at one for 10 kB of video.
A fixed four a second was tried first. It was too few for a full stream whose camera halves its rate, which then bought 42 needless repairs.
