# Figures come from the bill and the clock

**Decision.** A sender's `cap_used_share` is what all cars were billed for its streams. A viewer counts frames as due for all the time that it asks.

This replaces the estimate of [J45](bugs/J45-senders-count-read-high.md) and [axle-6](bugs/axle-6-count-in-a-lossy-cell.md).

## The share of the cap

The sender's own figure read 3% low after 20 s, and 6% high in a cell that lost a tenth of its datagrams. It never sees its receivers' downlinks,
so no correction could make it exact. The ledger has them, but in other cars' shards.

| option | why not, or why |
| --- | --- |
| leave the column empty in a bill by car | that is the default bill, and operators use it to find senders at their cap |
| **read the ledger a second time, by stream** | it is exact in all four scenes of the test. It reads every car even for `--car`, so it gives up past 2,000,000 lines and says so. We did not time it at that size |

## Frames due

A viewer counted only between two offers that it had heard. After a blackout of 5 s at the start of 10, the ledger lacked that half of the frames. It is now within
three frames of the meter, and so it is when a blackout hides a stream's end. Seed 660003000, which lacked 150 frames, passes.

A viewer cannot tell a blackout from a sender that has crashed, so it counts both, for up to 12 s. The driver missed the view either way. The meter
counts only frames that were captured, so the checker now allows for a sender's halt, and in return demands the frames before the first offer.

Two first attempts were wrong. A sender that has just started offers 30 frames a second before it has measured its rate, which overcounted a
stream of 25 in seed 771000080. That time now waits for a later offer. And a sender that stalls says afterwards that its stream has ended, which
we took to excuse the stall (seed 772000546).

A request that waits while its car's process is paused is still counted only from when the car reads it. The local API could learn its age from the
socket. We did not build that.
