# The player wore a standing delay away

**Replaced by** [asking the time](../player-asks-the-time.md).

**Found by** a model that tested from outside, as quill-2.

**How it showed.** The link to a display became 120 ms slower, and stayed so. `sidelink-play` was blank for 141 s, and then showed every picture, 128 ms old, without a word.

**Cause.** Each frame was allowed 500 ppm for drift, also while all were late.

**Fix.** While no frame is timely, the least lateness of each 5 s is held level, as for [gpsd's reports](pane-3-drift-on-a-standing-lag.md). If it has fallen by no more than the allowance and drift can explain,
the fall is put back. Otherwise the delay has changed, and after 30 s that is the new level. After 5 s the player says why it is blank. Nothing changes while any frame is timely. The tester's script now shows no old picture.

**Measurements.** Each link was slow for an hour of virtual time, and then sound. This is when the first old picture was shown, with no drift.

| delay | before | now |
| --- | ---: | ---: |
| 65 ms, 120 ms or 1.2 s | 38 to 2,307 s | never, at any drift within 500 ppm |
| 100 to 200 ms at random, or as a sawtooth | 115 to 120 s | never |
| 120 to 140 ms, anew every 3 s | 160 s | never |
| 120 to 220 ms, anew every 3 s | 217 s | 736 s |
| steps of 120 ms every 90 s | 280 s | 550 s |
| a slow swing between 150 and 450 ms | 227 s | 241 s |

**Cost.** A delay that drains about as slowly as a clock may drift is taken to stand, so the player stays blank after it has gone, and asks to be restarted. At 0.7 ms a second it did, and at 2 ms it did not. No player
that only listens can tell such a drain from drift. The same came of an hour of wavering delay at a drift of 300 ppm or more, and not at 200. A player that has said why it is blank opens its source again every 3 s, so
its picture may return up to 2 s after the link has recovered.

**What lost.** We did not build these two. With no allowance for late frames, a clock that is 50 ppm fast loses its picture for good after 17 minutes of delay, and one that is slow still wears the delay away. Taking
back all that was allowed since the lowest level fails when a delay rises, stays and then ends, since its end looks like drift.

**What is left.** A delay that keeps changing is still worn away, and so is each step of under about 60 ms.

**Test.** `test_a_delay_that_stands_is_never_forgiven_and_pictures_return_when_it_ends` and `test_it_says_why_a_delay_that_stands_leaves_no_picture` failed before.
`test_a_clock_that_drifts_keeps_its_picture_for_hours` guards the other side. Two expected failures beside them show the cost and what is left.
