# Modems that sleep

**Decision.** A receiver that asks for a repair also sends its relay one bare probe, unless its modem was busy in the last 70 ms. That wakes the modem before the
repair comes. It is always on. The lab can model sleep, which is off by default.

**Status.** It stands, but [waking now stops](two-relays.md) while downlinks show that the modem does not sleep.

**Problem.** A connected modem that has been idle for 100 to 200 ms listens only every 40 to 320 ms (DRX). Requests go on the direct link, so a receiver's modem
is idle for most of each round of probes, and a repair then waits in the cell. The sender has no such trouble, since a modem may send at any time.

**The model** (`src/lab/link/drx.h`) has the timers of section 5.7 of 3GPP TS 36.321, written from our knowledge of it, with the text not at hand: an inactivity
timer that every packet restarts, a few short cycles, and then long ones. A downlink waits for the next time that the modem listens. An uplink wakes it after 4 ms, for
the scheduling request, and what was waiting then comes down. Retransmission timers and the idle state are left out.

**Two cures.** These are missed frames in percent on `real-street`, for one receiver and three, from 60 convoys for 40 s on seeds 31 to 33. The choice was made on seed 11.

| modems sleep after | cure | fixed size | adaptive | `control_share` |
| --- | --- | --- | --- | --- |
| never | none | 5.17, 7.55 | 4.91, 7.26 | 0.17% |
| never | wake at a loss | 5.17, 7.58 | 4.93, 7.30 | 0.23% |
| 100 ms | none | 8.88, 11.10 | 8.57, 10.78 | 0.24% |
| 100 ms | keep awake, with a probe after 70 ms of silence (ffd470d) | 5.17, 7.70 | 4.95, 7.40 | 0.41% |
| 100 ms | **wake at a loss** | 5.19, 7.60 | 4.96, 7.32 | 0.23% |
| 200 ms | **wake at a loss** | 5.17, 7.59 | 4.93, 7.31 | 0.23% |

We expected waking to come too late, but the probe has a head start of a direct trip and two cellular legs. It costs a quarter of what keeping awake does, and bytes are
frames where three receivers share a budget. Waking already at a doubt, or not for requests that would be refused, changed nothing.

Where modems never sleep, waking costs up to 0.04 points. A switch would save that, but an operator who forgot it would lose 3.7 in silence, so there is none.

**Left as it is.** A request that goes over cellular may find the sender's modem asleep. That is part of the 0.03 points between the second row and the fifth.
