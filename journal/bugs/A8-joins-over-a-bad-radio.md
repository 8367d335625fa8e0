# A viewer that hears its sender badly joins late

**Found by** a model that read the requirements against the promises. It is A8, and is open.

**How it showed.** With its relay down and 85% of datagrams lost, one of 24 viewers had no path for over 2 s in 2 of 40 seeds.

**Cause.** In seed 8 a collision burst came on top, and the viewer heard none of about 100 notices in 3.3 s. Nothing can join through that. In seed 26 it heard 8% of them, and the offer and the welcome took about a second each.

**What we tried.** A hail is lost as often as an offer, and it drew offers for only four pictures. It now draws them for 15. With 90% lost and no bursts, 1 of 16 seeds failed, against 2, which is too few to prove a gain. It was kept. At 85%, none of 30 seeds now fails, and the scene of 840002932
no longer fails in 61 seeds, so it has left its expected failure. The other one now has 93% loss, so as not to rest on a rare seed.
Each of the three steps of a join is tried about 90 times a second, so more would take airtime from a channel that is already failing.

**Test.** `KnownBug.AReceiverThatHearsItsSenderTooBadlyToJoinHasNoRepairPath` and `KnownBug.AViewerThatJoinsInABurstHasItsPathLate` are expected to fail.

**Cost.** Up to 33 more offers after a hail.
