# A blind receiver's failover took 2.5 s

**Found by** a model that tested from outside. It is core-7.

**How it showed.** The relay was cut off toward a receiver that heard nothing on the radio, and a round trip took 2.55 s to return.

**Cause.** Its routine probe still went out during its search. The sender took that for a sign that its answers arrived, and began its 960 ms again.

**Fix.** A receiver that is searching sends no routine probe. A blind one is astray after 480 ms, unless it has yet to follow a move.

**Cost.** See [core-2](core-2-late-relay-was-kept.md), which measures the changes to the path together.

**Test.** `Recovery.ARelayThatIsCutOffOnlyTowardABlindReceiverIsLeftWheneverThatBegins`.
