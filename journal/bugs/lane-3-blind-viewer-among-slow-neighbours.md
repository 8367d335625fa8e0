# A blind viewer's failover was late among many slow neighbours

**Found by** a model that tested from outside, as lane-3. Release 0.4.0 does not have it.

**How it showed.** The near relay was cut off while one of three viewers had heard nothing on the radio for a second. With 24 or 60 neighbours that are 26 to 40 ms away, 8 of 22 failovers
took from 2.1 s to over 3.7 s.

**Cause.** The sender waits for a quicker relay until just enough time is left for a summons, which a blind viewer does not hear. It then took the newest of the slow relays, which was the 22nd in
our trace. The viewer tries them in the same order, three or four behind, and after about 20 it keeps its credit for the relay that it last used.

**Fix.** With over nine relays in reach, the older of two like standbys is kept, so the viewer's try is already waiting there. That does not depend on whether a viewer is blind, because one may go blind
during the wait: a blackout that began 1.2 s after the fault took 2.3 s.

In virtual time, 6 of 14 moments of the blackout took over 2 s before the fix. On the real programs 2 of 8 trials took 2.7 s before. After it, 75 of 76 took at most 1.8 s. The other took 2.14 s, in a
run without a trace and beside a build and a search, and we do not know why.

**Options that lost.** We also ended the wait once the first 9 or 16 relays had been tried, and put those first in the order, while a viewer was blind. Each scene had one quick relay among 23, and we
tried each position at two moments.

| | the worst time until the viewer that hears is at the quick relay |
| --- | --- |
| before | 2.7 s |
| the older standby, **as kept** | 2.1 s |
| and only the first 16 | over 5 s |
| and only the first 9 | 3.3 s |

**Wrong guesses.** Two earlier scenes did not show it. It depends on where in a round the fault falls, so a scene must be swept over that.

**Cost.** In such a city the standby could be unseen for 1.3 s at the move, which became [spoke-1](spoke-1-standby-that-died-unseen.md).

**What is left.** If the relay in use is slow too, its sender is always searching, and may be anywhere in the order when that relay dies. Its auditions also take a blind viewer's credit. In virtual time 3 of 13
failovers among 30 relays then took over 6 s, and none among 9 or 16 took over 1.7 s. Fourteen trials on the real programs did not show it. Keeping credit back from auditions would not reach a relay far down
the order, and no repair could be in time in such a cell, so we left it. `KnownBugOfManySlowNeighbours.ABlindReceiverMeetsASenderThatWasAlreadySearching` is expected to fail.

**Test.** `ManySlowNeighbours.AReceiverThatIsBlindAtTheFaultOrSoonAfterMeetsItsSenderInTime`, which took 2.1 and 2.3 s without the fix.
