# A relay that is cut off one way is left late in a slow cell

**Found by** a model that tested from outside, as axle-2. It is open, and is the kind of [pace-1](pace-1-2-slowness-hid-other-faults.md) at shorter legs. Release 0.4.0 does not leave such a relay within 4 s.

**How it shows.** Every leg takes 30 to 40 ms, and the way down to one viewer is cut. With legs of 40 ms, 12 of 16 failovers took 2.1 to 2.9 s. No repair is in time in such a cell.

**Cause,** from the tester's traces. The viewer's first try passes for a sign of life, so the 480 ms until it is astray begin about 0.7 s after the first lost answer. And the stream is already auditioning
for lateness, so soundings that do reach the viewer fail for their slowness.

**Tried,** at 14 moments of the fault in virtual time.

| | over 2 s | worst |
| --- | --- | --- |
| as it is | 8 | 2.54 s |
| a try after an answer leaves its receiver missed | 7 | 2.53 s |
| any sounding that arrives passes a receiver that is astray | 8 | 2.54 s |
| both | 7 | 2.53 s |

Neither moved the worst case, and the first would have a single lost answer bring summonses in a healthy cell. We kept neither.

**Test.** `KnownBugOfSlowCells.ARelayThatIsCutOffOnlyTowardAReceiverIsLeftInTimeWithLegsOf40Ms` is expected to fail.
