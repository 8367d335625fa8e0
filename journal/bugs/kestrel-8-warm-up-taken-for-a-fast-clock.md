# An encoder's warming up was taken for a fast clock

**Found by** a model that tested from outside. It is kestrel-8, and 0.6.0 has it too. Half of it is open.

**How it showed.** A network camera was 20 ms slower for its first 3 s, and its clock was 0.1% slow. Its video ended for good after 15 s. With an exact clock, video did not return after a lag that began soon after such a start and grew for 30 s.

**Cause.** `ClockDrift` measured what the frames gained as the rate of a fast clock. Its range of believable rates then closed against any slow one, and never opens again.

**Fix.** The most that frames have gained in about 10 s is left out of the upper bound. My first try left out all gains, and let 3 ms more of a creeping lag pass on a clock that really is fast.
My second left out only those of the first 10 s, and another model then ended the video with a later one (tansy-8). The last version has had no further tester.

**What is open.** While a lag grows, the drift is reckoned at the likely rate, which a warm-up makes too fast. Leaving gains out of that too would make a fast clock's lag seem to shrink, and so show late frames.

**Tests.** `CaptureClock.AnEncoderThatWarmsUpIsNoEvidenceAgainstASlowClock`, `CaptureClock.NorIsOneThatGetsQuickerLater` and `CaptureClock.ALagThatCreepsAfterAWarmUpIsStillALag`. The rest is `KnownBugOfCameraClocks.VideoReturnsAfterALongLagThatFollowsAWarmUp`.
