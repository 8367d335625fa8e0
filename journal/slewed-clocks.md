# A clock that nothing adjusts

**Decision.** Deadlines run on `CLOCK_MONOTONIC_RAW` plus the time suspended. Whatever the kernel or the car's software stamps on another clock is
translated at the door. A bound on a peer's clock is given up once its samples contradict it.

**Status.** The clock stands. The allowances for peers of 0.3.0 are replaced by [refusing them](old-cars.md).

**Problem.** We took `CLOCK_BOOTTIME` for a clock that only drifts. A time daemon slews it too, and chrony does so at up to 83,333 ppm, where our
bounds allow for 500. A bound keeps its tightest sample, so after a correction of 250 ms it stayed 250 ms late, and took 500 s to wear off.
On real processes, frames 200 ms old were shown as fresh.

| clock | slewed | sees a suspend |
| --- | --- | --- |
| `CLOCK_MONOTONIC` | yes | no |
| `CLOCK_BOOTTIME` | yes | yes |
| `CLOCK_MONOTONIC_RAW` | no | no |
| **raw + (boot − monotonic)** | no, since a slew moves the last two alike | yes |

It takes three reads of the vDSO for one. Allowing for 10% of drift in the bounds would have cost 20 ms of every deadline between two notices.

**Everything that is compared with it.** No timer or stamp of the kernel's is on the raw clock. Each translation errs to its own safe side, and
by no more than a ninth of the span, since the kernel slews by a tenth at most.

| what | is on | errs |
| --- | --- | --- |
| a capture, from V4L2 or the library | monotonic | older, by what that clock lost between the two readings around it |
| a datagram's arrival | the wall clock | later, by what that clock gained since the socket was last empty. An early arrival would make a bound late |
| a timer, and a deadline that the library gives out | boot, monotonic | sooner, by the rate of the last 10 ms or more. A timer that ends early is set again |

Subtracting the age from "now" was our first plan for captures. It gives the pieces of one frame different capture times, so readings are kept.

**A peer of 0.3.0 may still be slewed.** One-way samples cannot tell a slew from a growing delay, so each bound needs other evidence.

| bound | is contradicted when | then |
| --- | --- | --- |
| on a relay's clock | the relay's stamp is earlier than the bound says that we asked | it starts again from that reply |
| the sender's, on a receiver's clock | it is 0.8 s old, and for another 0.8 s eight or more direct feedbacks in a row are all slower by the same amount, within 4 ms | the quickest of those takes over |
| the receiver's copy of that | a packet arrives before its frame was captured, or, on a channel that is not crowded, twelve direct notices in a row name the same sample, over 3 s old | it joins again. In the first case every frame is late until then |

At first any eight slower feedbacks were enough. The fault search showed within 50 seeds that a full channel does that too, and frames were then
withheld that were in time. A queue scatters its delays, and a slew does not.

A sender of 0.3.0 never gives up a sample, which is why the receiver must join again. During such a peer's slew a frame can still be late, by at
most the time from capture to the first packet's arrival plus the slew of one frame. In 24 seeded slews of either car or the relay, of up to 83,000 ppm
and 3 s, that was under 12 ms, and 4 s after the slew no deadline was late and no repair was lost (`tests/car/slews_test.cpp`). A *receiver* of
0.3.0 keeps its own tightest sample whatever we tell it, so only an upgrade mends it.

We weighed lowering the bound whenever a packet comes quicker than any before, which would follow a slew within a millisecond or two. But a smaller
frame is quicker too, so it would cost time in every stream, for the sake of old peers in the seconds of a slew. It was not built.
