# A viewer that restarted had no path until its feedback was heard

**Found by** a model that traced seed 857001111 of the fault search.

**How it showed.** A viewer restarted and was welcomed just before the radio went out. It tried the relays, but its sender went on inviting its earlier run.

**Cause.** A new viewer has a path before its join is proved, but only if its car had no seat already.

**Fix.** The path is for a car's new run once the seated run is blind, and has not been heard since that welcome. The seat itself moves only on proof, so a recorded join displaces nobody.

**What is left.** That seed still fails, for another cause. Four overlapping faults in 5 s had used up a window of its stream of 0.5 Mbps, which had under 200 bytes available for 4 s. The path returned when that window closed.
Giving back what calls do not use, and slowing the search after 2 s, were not enough. A window keeps room for one failover in 3 s, and more would take most of such a stream's repairs.

**Test.** `Resuming.AViewerThatRestartsHasAPathThoughOnlyItsJoinIsHeard`. `KnownBug.AViewerOfASlowStreamThatRestartsIntoABlackoutHasItsPathLate` is still expected to fail.

**Cost.** None that we know of.
