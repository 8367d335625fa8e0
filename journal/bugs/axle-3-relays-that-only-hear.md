# A blind viewer never finds the relay that reaches it

**Found by** a model that tested from outside, as axle-3. It is open, and release 0.4.0 has it too.

**How it shows.** A viewer is in a radio blackout, and the way down to it is cut from several relays. With seven of nine cut, 5 of 8 failovers were late, and four had no path within 6 s.

**Cause.** A blind receiver cannot report a sounding, so it passes an audition with a try alone. The sender therefore moves to each such relay in turn, and takes about 0.55 s to leave it. Meanwhile the
viewer's credit runs out, so no fresh try comes through the sound relay.

**Tried,** in virtual time, with each of eight relays as the only sound one.

| | over 2 s | none within 6 s |
| --- | --- | --- |
| as it is | 6 | 3 |
| an old try passes too | 6 | 1 |
| the viewer keeps no credit for its last relay | 6 | 3 |
| both | 6 | 0 |

None keeps the 2 s, since the moves themselves take that long. The rules that they remove keep a stream from following a viewer that has gone, and let it meet its sender after
[all relays restart](K8-all-restart-in-a-blackout.md). We kept neither. A cure would answer through every relay that holds a try, and let the viewer choose. That changes what an answer means to cars of 0.4.0, and we did not build it.

**Test.** `KnownBugOfRepairs.ABlindReceiverFindsTheOneRelayOfNineThatReachesIt` is expected to fail.
