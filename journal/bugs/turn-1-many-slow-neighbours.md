# A failover waited for each of many slow neighbours

**Found by** a model that tested from outside, as turn-1. The fix of K8, which makes a slow winner stand by, had caused it.

**How it showed.** One relay was killed, and the other 39 had round trips of 52 ms. The failover took 2.8 s, and 3.9 s with 60 sites. Release 0.4.0 took 0.6 s.
A city with no positions makes every site a neighbour.

**Cause.** A slow winner stood by until every other relay had been tried, 60 ms apart. The way out for a slow cell did not apply, since the first answer came while the dead relay was still only doubted.

**Fix.** A stream whose relay is doubted or silent moves to a fit winner 1.2 s after the trouble began, at the latest. The tester's case then took 1.5 to 1.7 s.
That was not enough, and [one deadline](meter-2-standby-outlasted-the-failover.md) has replaced it.

**Cost.** Such a failover is still slower than in 0.4.0. A quick relay that is tried after that time must be found from the slow one.

**Wrong guesses.** The first two tries capped the wait only for a silent relay, and changed nothing on the real programs: a standby freezes the trouble at what it was.
The first test passed without any fix, because a stream with nothing to repair does not doubt its relay.

**Test.** `Recovery.AFailoverDoesNotWaitForEachOfManySlowNeighbours`, which took 2.6 s without the fix.
