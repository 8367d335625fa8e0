# Breaches that were seen once on real processes

**Found by** a model that read the journal. They are N11 to N15, and none has been reproduced or fixed.

**N11 to N13** were waits of 2.4 to 2.6 s for a path (seed 1303 of the check from outside), a blank after 205.6 ms (1302), and repairs that nobody seemed to have asked for (7407). No records were kept.
We ran those three seeds again in the short form, on four shared cores, with no cars of 0.5.0. The plans have changed since, so these are not the same runs.

- 1303 and 7407 kept every promise.
- 1302 blanked within 186 ms, and had a path within 920 ms. But two frames in a row were not aired, which breaks `frame_not_aired`. The machine's load was over 100 on 32 cores, so we suspect a stall. Its record was not kept either.

**N14 and N15** are a relay with four times its cars, and a metro's failover over a network. They need a quiet machine or several machines, and were not run. [The benchmarks](../../docs/benchmarks.md#an-overloaded-relay) give what is known.

**Test.** None.
