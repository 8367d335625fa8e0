# A sender moved to a standby that had died during the wait

**Found by** a model that tested from outside, as spoke-1. Our mend of lane-3 had caused it. It is partly open.

**How it showed.** Among 20 slow relays, the one in use was killed, and within a second the first that had answered a try. Five of 8 failovers took 2.5 to 2.8 s.

**Cause.** In a long order the sender kept its first standby for the whole wait, and never asked it again.

**Fix.** It calls the standby again 150 ms after the last call. If a relay that was called 25 ms after that answers first, it takes the standby's place. In virtual time, a death 0.7 to 1.2 s after the fault cost 2.9 s, and now costs 1.6 s.

**What lost.** Keeping the older only while a viewer is blind would bring back the part of lane-3 in which the blackout begins during the wait.

**Cost.** Such a failover has about four more tries. If one of those or its answer is lost, a relay later in the order is taken, which a blind viewer finds later.

**What is left.** A death in the last 0.25 s before the move is still not seen, and the search then starts over and waits for a second standby. That took 2.9 to 3.1 s. Some such span must remain, since an answer is always a leg old.
Taking the next winner at once after a move that is never answered would shorten it, and we did not try that.

**Test.** `ManySlowNeighbours.AStandbyThatDiesWhileTheOthersAreTriedIsNotMovedTo` failed before. `KnownBugOfManySlowNeighbours.AStandbyThatDiesJustBeforeTheMoveCostsASecondWait` shows the rest.
