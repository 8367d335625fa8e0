# Failover took up to 4.7 s in a slow cell

**Found by** the outside check of 0.4.0, and traced by a model that tested from outside. It is K8.

**How it showed.** With nine sites and legs of 120 ms, every failover took 3.3 to 4.7 s.

**Cause.** The sender summoned its receivers only while no call was open, and in a slow cell its racing calls always kept one open.

**Fix.** Only a relay that is in doubt holds a summons back. A rival that lost a race is also tried again after 480 ms, not 680, which seed 71001847 of the
search needed. Late failovers among many faults, and of 10,000 unlisted cars, were not traced.

**Cost.** See [core-2](core-2-late-relay-was-kept.md), which measures the changes to the path together.

**Test.** `Recovery.ARelayThatDiesWhileTheSendersCellIsSlowIsReplacedInTime`.
