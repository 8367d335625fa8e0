# A stream with a low floor lost repairs that it had in 0.6.0

**Found by** a model that tested from outside. It is juniper-3, which the fix for [heron-3](heron-3-low-floor.md) caused.

**How it showed.** A stream of 4 Mbps with a floor of 2.4% was called thin. Release 0.6.0 rescued 40 of its 40 easy chances, and 3 with a floor of 2%.

**Cause.** The least floor was a fifth of the least rate, which is more than a path needs when video above the floor pays its upkeep.

**Fix.** It is a sixth. Credit for requests is also kept to a third of what a window is sure of, since two viewers' credit left such a stream no repair at all.

**Test.** `Recovery.AFloorThatIsLowButPaysForRepairsHasThem`.

**Cost.** Viewers of a stream whose floor is under about 0.3 Mbps have less credit for requests over cellular.
