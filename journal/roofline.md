# How few frames a real car could miss

**Problem.** On `real-street` we missed the aims of 5.0 and 7.2% (one and three receivers, fixed size) and 3.2 and 5.8% (adaptive). The checker's
ceiling ignores delays, so nobody knew how much of the rest was within reach.

Figures are missed frames in percent, under `sim`. Trials that name no commit were switches in a scratch build. They ran for 60 s on seeds 101 and 102,
with 40 convoys of one receiver or 30 of three, and differences under 0.02 are noise.

## The roofline

`bench_roofline SCENARIO DIR` (0ecbf94) takes a run's own losses and cellular delays, and buys the cheapest frames first, under the cap in every window
and the limit of half the packets. Each row adds one handicap. Upkeep is free, no request is lost, the radio never reorders, and adaptive frames keep
the sizes that the run gave them. This is seed 71001 at full length, after the changes below.

| | fixed: one receiver | three | adaptive: one | three |
| --- | --- | --- | --- | --- |
| it knows everything, and repairs take no time | 2.80 | 4.38 | 0.76 | 2.83 |
| a repair crosses cellular | 3.16 | 4.60 | 1.14 | 3.04 |
| it must be asked for, once it is overdue | 3.83 | 5.00 | 1.86 | 3.43 |
| **no clock is trusted: the roofline within our rules** | **4.19** | **5.22** | **2.25** | **3.64** |
| cellular delays are not known beforehand | 4.34 | 5.60 | 2.32 | 4.03 |
| nor are losses, so the best single price is paid throughout | 4.59 | 5.98 | 2.65 | 4.63 |
| the product | 5.98 | 7.35 | 4.10 | 6.11 |

| by cause: the roofline, and the product | fixed: one receiver | three | adaptive: one | three |
| --- | --- | --- | --- | --- |
| in bursts | 2.67, 3.23 | 2.85, 3.02 | 0.78, 1.34 | 1.08, 1.84 |
| outside them, where no repair could be in time | 1.42, 1.34 | 1.41, 1.36 | 1.42, 1.34 | 1.37, 1.32 |
| the rest: no budget, or time that the product lost | 0.11, 1.41 | 0.96, 2.98 | 0.05, 1.42 | 1.19, 2.95 |

The product can be under the second row, because a repair that leaves later sometimes meets a shorter delay. The last handicap is a policy and not a bound.

We are 1.8 to 2.5 points above the roofline, and 1.4 to 1.5 above a sender without foresight. With one receiver nearly all of the latter is time, about
3 ms on the average repair:

| | ms | what it would take |
| --- | --- | --- |
| a lone missing packet waits 4.3 ms, until reordering is ruled out | 1.4 | eight needless packets for each lost one, or about 120 kB a frame |
| other losses show only when the next packet comes or the frame should have ended, and the encoder pauses | 0.7 | a link without jitter |
| a repaired packet leaves one or two tiles to decode | 0.5 | smaller tiles, which cost sharpness |
| the clock bound's sample is not the quickest possible, and it ages | 0.3 | more feedback and notices |

Three receivers lose the same time, and also the 1.5% of the stream that they leave unspent. The aims with one receiver lie 0.4 to 0.55 above the
sender without foresight, so they need about two of those three milliseconds. We found no way to get them.

## What each change gains by itself

| | one receiver | three | `scattered`: one | three |
| --- | --- | --- | --- | --- |
| before | 5.96 | 7.80 | 5.47 | 21.96 |
| a needless packet costs 0.07 frames and not 0.15 | 5.87 | | about 7.5 | |
| its cost follows the sender's price | 5.84 | 7.80 | 4.93 | 21.93 |
| **its cost follows the receiver's own losses** (a3fa62e) | 5.87 | 7.80 | 5.18 | 21.97 |
| **a journey's weight fades after 30 ms and not 200** (dd8c614) | 5.94 | 7.77 | 5.48 | 21.91 |

**The cost of a needless packet.** No constant is right. One receiver on the street leaves over 3% of the stream idle, while under scattered loss its budget is
tight, and asking early there costs two points. The cost now rises with the cube of the share of the budget that the link's usual losses would take.
The sender's true price is better, by 0.03 on the street and 0.25 under scattered loss, but the trial read it straight from the sender's memory. It needs a
byte in each notice, and is the best lead that we leave. The gain is paid for: one receiver's spurious share rose from 4.6 to 7.1%, and its
cellular bytes from 4.72 to 4.84% of the stream.

On seeds 71001 to 71003, which nothing was tuned on, with [the mend for freezes](freezes.md) too:

| | fixed: one receiver | three | adaptive: one | three |
| --- | --- | --- | --- | --- |
| before | 6.13 | 7.38 | 4.21 | 6.12 |
| after | 6.06 | 7.38 | 4.18 | 6.12 |

**All four aims are still missed.**

## What failed

| trial | result |
| --- | --- |
| a doubt is believed once another receiver is sure of that packet | 0.10 worse with three |
| a doubt is believed when two of three share it | 0.23 worse |
| a stall is learnt only if the next packet was held up too | level |
| a frame's last packet counts as half, since it is short | 0.03 better with one, and 0.01 beside a lower cost. Not kept |
| repairs with better than even odds ignore the limit on late bytes | 0.02 better with one, and `slow-cellular` 0.04 worse |
| an allowance for late bytes of half the cap | 0.05 better with one. It is what bounds waste on a slow network, so it stays |
| a least chance of 2% and not 10% | level |
| twice, or 0.6 times, the highest price in a burst | level |

**Wrong guess.** We took pricing for the largest gap with three receivers, since they are refused so often. But even a sender with free upkeep and no lost time
misses 1.6 points outside bursts for want of budget, and every other price that we tried was within 0.06 of ours.

## Short frames

A frame that was wholly lost taught the link's model nothing, so a stream of one packet a frame never learnt of its fades, and took them for a mild
burst. Frames of up to three packets now count (7631320). Streams of 0.3 to 0.7 Mbps miss as many frames as before, to within 0.05.
