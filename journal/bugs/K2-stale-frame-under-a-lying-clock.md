# One stale frame under a lying clock, and six that were missed

**Found by** the check from outside of 0.4.0. It is K2, and it is not closed.

**How it showed.** One of 31,417 frames reached an RTP player at 53.2 ms, where 50.5 was allowed. One viewer missed six frames in a row, 2 s after its
sender woke.

**Cause.** The lie cannot be the whole cause of the first: the gain is at most 2 ms, and the bound is early by the radio's 0.5 ms. An RTP output
allowed no time between its last reading of the clock and its sending, and the scene's slow radio brings frames at every age, so any stall there made
one late. That is by reading. The six frames had [another cause](K2-draining-queue-taken-for-a-slew.md).

**Fix.** An RTP output allows 0.5 ms for sending, and its thread asks to run promptly. No allowance covers a longer stall.

**What lost, and wrong guesses.** On 0.4.0 we suspended the encoding sender 48 times, and saw no gap that the next suspension or the slow radio did
not explain. A gap 1.9 s after each long suspension looked like the bug, but was the next suspension. Steps of an hour in the wall clocks, about one a
second for 40 s, cost no frames either.

**Cost.** A frame for an RTP output must be ready 0.5 ms sooner.

**Test.** `test_known_bug_a_stall_makes_rtp_late` shows the late frame, as an expected failure.
