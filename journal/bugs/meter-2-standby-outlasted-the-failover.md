# The wait for a quicker relay outlasted the failover's 2 s

**Found by** a model that tested from outside, as meter-2. It is what the fix of [turn-1](turn-1-many-slow-neighbours.md) left. The same change mends [meter-3](meter-3-relay-that-drops-repairs-left-late.md), and most of what was
[left of K8](K8-three-relays-at-once.md).

**How it showed.** Every neighbour was 26 to 40 ms away. A relay that died just after a round was replaced after 2.05 to 2.15 s.
And a new thin stream took three slow answers for a slow cell, so it found the one quick relay of nine only after 2.1 to 2.3 s.

**Cause.** A slow winner stands by while the other relays are tried. That wait had two exits, a cap of 1.2 s and a guess that the cell is slow. Each applied to only some troubles, and both ran from when the
trouble was noticed, which is up to 1.5 s after the fault.

**Fix.** One deadline replaces both, for every trouble. The fault may have begun just after the relay's last quick reply, or with a repair that it lost. The move begins in time to be proved within 2 s of that. A standby
may die unseen, so of two that are alike the newer is taken.

We drew 600 scenarios with two to eight of nine relays failed, and 600 with one or two failed in a slow cell, for streams of 0.5 to 2 Mbps. The table gives those that had no path in time, and the mean of each
run's worst failover.

| | many failed | slow cell |
| --- | --- | --- |
| before | 5; 890 ms | 10; 994 ms |
| the deadline, from the last reply of any kind | 0; 855 ms | 8; 1,107 ms |
| the deadline, from the last quick reply or a lost repair | 0 of 300; 851 ms | 10; 1,038 ms |
| and the newer of two like standbys, **as kept** | 0 of 300; 851 ms | 5; 1,029 ms |

**What lost.** Not trying again a relay that had answered slowly in the last 2 s left only 3 of the slow cells failing. But a spike then hid the one quick relay for too long, in 1 of 100 seeds of
`ThinStream.FailsOverInTimeWhenThreeRelaysFailTogether`.

On the real programs, the scripts of meter-2 and turn-1 now take 1.3 to 1.8 s, also among 40 sites.

**What is left.** The chosen relay can die just after its answer, which shows only after the move. A new thin stream in a slow cell has no time for that, and needs up to 2.7 s. A shorter wait is what lost the one quick relay of nine.
`KnownBugOfSlowCells.ANewThinStreamSurvivesTheDeathOfTheRelayThatItChose` is expected to fail.

**Cost.** A new stream in a slow cell tries every relay before it takes one, where it tried three.

**Test.** `ManySlowNeighbours.ARelayThatDiesOrLagsJustAfterARoundIsLeftInTime`, `SlowCell.ANewThinStreamSurvivesTheDeathOfTheRelayThatAnsweredFirst`, and `Recovery.ANewThinStreamFindsTheOneQuickRelayOfNineInTime`, which was expected to fail.
