# A local camera whose delay is not declared is taken to need 20 ms

The choice made here was replaced: see [refused or marked](../camera-refusals.md).

**Found by** our own reading of the limits of 0.4.0, as J14. It is open.

**How it shows.** A V4L2 camera, or RTP on loopback, has no `capture_delay_ms`, and takes over 20 ms. Its frames are older than they seem, by the difference. The log warns of that at each start.

**Why no rule can find it.** The delay lies before the first thing that we see. A camera of 10 ms and one of 39 ms give the same bytes with the same timestamps at the same times, so any rule treats both alike.

**What we tried.** Only a default of 40 ms, the most that a camera may have, is safe for both. On real cars with H.264 at 720p, on a busy machine, 142 of 150 frames were shown at 20 ms, 24 at 33 ms, and none at 40 ms.
So a safe default, like a refusal, ends the video of every config of 0.4.0 that leaves the key out. We kept those working.

**Test.** `KnownBug.ALocalCameraWhoseDelayWasNeverMeasuredIsTakenToBePrompt`.
