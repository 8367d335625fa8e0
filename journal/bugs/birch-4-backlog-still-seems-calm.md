# A backlog still seems calm while it gains back a slow key frame

**Replaced by** [asking the time](../player-asks-the-time.md).

**Found by** a model that tested from outside, as birch-4. It is what the mend of [fern-4](fern-4-slow-key-frame-in-a-backlog.md) left, and is open.

**How it shows.** In 5 of 13 runs of fern-4's script, 3 to 10 pictures were about 2 s old. Once, on busy cores, 57 were.

**Cause,** from two traces. The key frame after a short gap is 20 to 34 ms late, and so still timely. The next frames gain that back, but none comes before its earliest time, so each counts as calm.

**Not tried.** A frame whose lateness is clearly below the last one's should not count as calm. It was found too late for a mend to be tested.

**Test.** `test_known_bug_a_backlog_that_gains_back_a_slow_key_frame_seems_calm` is an expected failure.
