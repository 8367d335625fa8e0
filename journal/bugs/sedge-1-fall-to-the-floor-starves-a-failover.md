# A slow stream that falls to its floor in a burst fails over late

**Found by** a model that tested from outside, in the last check of a record against the promises. It is sedge-1, is open, and 0.6.0 has it too.

**How it showed.** A stream of 0.7 Mbps with three viewers fell to 28% of its rate, just over its floor, during 4 s of 20% loss. Its relay was then killed, and the path returned after up to 5.7 s.
It held with no fall, with no loss, with one viewer, and at 2 Mbps.

**Cause,** by the finder's reading. `Budget::future_income` counts on a surplus over the floor, from the mean rate of 10 s, to pay for heartbeats. Repairs spend what the floor earns, so the path waits until that window closes.

**No fix has been tried.**

**Test.** `Recovery.KnownBugAThinStreamThatFallsToItsFloorInABurstFailsOverLate`, which holds without the fall.
