# A crowded cell

**Decision.** A relay tells senders how much room its cell has, and they buy less as that falls.

**Status.** It stands, with [a gauge for each cell](cells-apart.md).

**Problem.** With `flood` on a 50 Mbps uplink, the first version had 32% of repair bytes late and 110 failovers with no fault. Its 370
streams want about 49 Mbps before any blackout, so the cell's queue stood full, and heartbeats waited in it behind uploads. The relay's own CPU was
never the limit: the queue is in front of the relay, so only the senders can shorten it.

**Measuring the queue.** One car's delay ranges over 20 ms and spikes. The least delay among a dozen or more streams in 40 ms moves only
with the queue. The relay turns it into one byte, the room, in every reply and every carried message.

Figures: `sim`, seed 101. Bystanders are group 1's missed frames over those of the same run without blackouts; the aim is 1.1. Late is
group 0's share; the aim is 15%. With an unlimited cell group 0 has about 53,000 frames rescued.

| design | commit | bystanders | late | rescued |
| --- | --- | --- | --- | --- |
| no control, with today's pricing | `--set overload_control=off` | 1.13 | 20.0% | 45,500 |
| one limit on upload size for all; cut by a factor, doubling each second | e245694 | 1.22 | 20.4% | |
| bursts are shed first, everyday repairs only after | 70d0d1c | 1.17 | 17.0% | 43,900 |
| and no cut while the queue drains; everyday repairs cut gently | | 1.09 | 17.7% | 45,000 |
| and bursts cut three times as hard, recovering half as fast | today's, nearly | 1.02 | 13.8% | 49,100 |

The first two controls were **worse than none**. A trace of the room showed why. The harm is not the blackout, when few requests get
through, but two short waves: the moment it ends, and the moment a partial one begins, when 270 senders buy at once with full windows.
Each wave filled the queue for 300 ms, the control cut to zero on readings that were already stale, and then starved everyone for five
seconds. We had built for a sustained flood, and the pricing had already removed that.

**The cost.** In a cell this full, frames that would prevent a freeze are the first to go: the bystanders' frozen time is 0.94 of that with
no repair, against 0.71 with no control. On the 200 Mbps cell it is unchanged. A few cars still fail over during a wave.

**A fault that only real machines showed.** In the first city-sized run the gauge took a few milliseconds of queueing in front of a busy relay
machine for a crowded cell. It refused 3.9 million requests, streams spent 4.9% where they could have spent 6.7%, and 8.7% of frames were
missed. The simulator's wires have no jitter, so it never did this. Now a queue under 15 ms counts only if uploads are arriving at
70% or more of the rate at which the cell was last seen full.

**A firmer hand.** With the [newer market](market.md), the 50 Mbps flood's late share had crept to 14.7%, and to 16% under `run` once the cars'
starts were spread. In `sim`, over seeds 101 to 103 (101 and 102 at 30 Mbps):

| | late, 50 Mbps | missed | late, 30 Mbps | missed |
| --- | --- | --- | --- | --- |
| as it was | 14.7% | 20.07% | 16.5% | 22.28% |
| in a crowded cell, buy only at a chance of 60% | 14.0% | 20.17% | | |
| or of 80% | 13.6% | 21.50% | | |
| take a shorter delay for a queue | 14.3% | 20.06% | | |
| cut everyday repairs twice as hard, and recover at 8 a second, not 14 | 13.7% | 20.05% | 12.9% | 21.85% |
| **cut them three times as hard, and recover as before** | 13.9% | 20.04% | 13.7% | 21.65% |

The slower recovery lost: it took over 20 s to give the room back, and cost the 200 Mbps flood a quarter of a point of frozen time. The harder cut changes
nothing at 80 or 200 Mbps.
