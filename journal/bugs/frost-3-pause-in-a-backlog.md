# A pause in a draining backlog let the player show it

**Found by** a model that tested from outside, as frost-3, in [the last mend of port-3](port-3-player-starts-in-a-backlog.md).

**How it showed.** The link paused for 0.4 s while it drained. The player then showed 11 pictures of VP8 that were 2 s old, or 163 of H.264.

**Cause.** While the link made up for its pause, no frame was the earliest so far, so the sum of gains wore off. And all frames that were held back had the same timestamp, which
GStreamer's parser of H.264 replaces with one of its own.

**Fix.** Only timely frames wear the sum off. A frame that is held back gets a deadline one second before its arrival.

**Cost.** None that we know of.

**Test.** `test_nor_does_a_pause_in_that_draining_end_its_wait` and `test_frames_that_it_waits_out_have_deadlines_of_their_own` failed before.
