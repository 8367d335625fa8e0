# Tries for a quicker relay are rationed, and the relay in use is called between rounds

**Status.** It stands, and amends [two relays](two-relays.md).

**The problem.** Seven of 3,000 seeds went without rescues. In seed 991002822, a thin stream on legs of 3 to 40 ms spent 84 kB on its path and 5 kB on repairs
in 27 s. Jitter made every relay seem poor, and tries were paced by the nominal rate, which a narrowed stream does not earn.

| change | its own gain, on the seeds that we tuned on |
| --- | --- |
| Tries for a receiver that echoes reach have 8% of the present income | Seeds 991001086, 991001438, 991001984, 991002493 and 991002822 pass |
| The relay in use is called after 840 ms without a call or a repair | A quiet stream leaves a dead relay within 1 s, where it took 1.5 s |
| A slow reply to that call is a failed echo | It leaves a slow one within 1.28 s |
| A searching receiver tries the relay through which a notice came | Seed 991000346 passes (measured with the change above) |

The first two moved upkeep on 30 s of `street`, seed 7001, from 0.313% to 0.314%.

**What failed.** At first every try was charged to the ration, so a failover used it up and a thin stream stayed at a slow relay. That form was not committed.

**What remains.** Seeds 991000373 and 991000830 still lack rescues. In the second, receivers' uplinks are the largest cost, and many wake the modem for a repair
that is then refused. Rationing those is the next thing to try.
