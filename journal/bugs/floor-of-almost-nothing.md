# Video with a floor of almost nothing can pass the cap

**Found by** the model that fixed heron-3, whose fix it came with. It is not fixed.

**How it shows.** Video that declares a floor under 50 kbit/s, and falls under that, goes over the cap by its cars' questions.

**Cause.** The questions are paid for as if the floor were 50 kbit/s. A window that has just begun is sure of no more than the floor, and streams are never padded. So under such a floor a stream must risk the cap,
or ask nothing and keep a revoked viewer, or not run.

**What was tried.** The questions went by the true floor, and a config was refused if its floor could not pay for them, which took 1.4% at the default rate and cap. The script of heron-3 held.
But the built-in encoder withholds a picture that cannot fill the floor, so a floor of 0 is how flat pictures are sent at all: 8 tests of `test_cameras` had no video with the least floor that was allowed. It was taken out.
To go by the true floor without the refusal brings heron-3 back, which is worse.

**What was weighed, and not built.** Questions are already paid only from video that has aired, which keeps the cap over a stream's life but not in a window that begins with one.
To end the stream when its video falls adds no video to that window. The checker rightly judges across such an end while a viewer goes on watching, and the promise forbids it.
To stop serving a stream that cannot pay for a question is the refusal above. It would also take all video under 0.16 Mbps, whose cars ask nobody.

That search found [a worse bug beside it](low-floor-video-under-its-rate.md), which is fixed.

**Test.** `KnownBugOfNews.VideoThatFallsToAFloorOfAlmostNothingStaysUnderTheCap`.
