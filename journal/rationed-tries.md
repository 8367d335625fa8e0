# Tries for a quicker relay are rationed

**Status.** It stands, and amends [two relays](two-relays.md).

**The problem.** Seven of 3,000 seeds went without rescues. In seed 991002822, a thin stream on legs of 3 to 40 ms spent 84 kB on its path and 5 kB on repairs
in 27 s. Jitter made every relay seem poor, and tries were paced by the nominal rate, which a narrowed stream does not earn.

| change | its own gain, on the seeds that we tuned on |
| --- | --- |
| Tries for a receiver that echoes reach have 8% of the present income | Seeds 991001086, 991001438, 991001984, 991002493 and 991002822 pass. Twenty such streams of 0.5 Mbps have an upkeep of 3.8% in place of 5.1%, and 44 rescues in place of 18 |
| A searching receiver tries the relay through which a notice came | Seed 991000346 passes (measured with the call below) |

At first every try was charged to the ration, so a failover used it up and a thin stream stayed at a slow relay. That form was not committed.

## A call between rounds lost

The relay in use has only every second round, so a stream with nothing to repair takes up to 1.5 s to leave a dead one. The commit "Ration tries for a quicker
relay, and call the one in use between rounds" called it after 840 ms of quiet, and took a slow reply for a failed echo. A dead relay was then left within 1 s.

But a quiet stream made 21 calls in 10 s in place of 14, and got 7 more replies, which the test of a round's cost refuses. A sender whose uplinks came out of a
modem in reverse order was also still searching 2 s after the last. And the gain is in the status alone: such a stream has a round trip through its other relay
within one round anyway, and its first lost repair brings a call at once.

Giving the relay in use five rounds of six would fit the same cost only with rounds of 800 ms, by our arithmetic. That makes the first round trip after a
failure 80 ms later for every stream, so we did not build it.
