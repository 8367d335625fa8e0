# The manual advised an option of ffmpeg that hides a stall

**Found by** a model that tested from outside. It is maple-12.

**How it showed.** With `-use_wallclock_as_timestamps 1`, pictures were up to 161 ms old after the camera's ffmpeg had stalled.

**Cause.** The option replaces the driver's capture time with the time of reading. The packets are then those of a camera that skipped a few pictures.

**Fix.** The manual no longer advises it. The car also watches for a gap of over 50 ms more than usual, followed by a step of under half the usual one. It dates those frames as if they had come at the usual distance.
From then on it doubts that camera's first frame after any such gap too.

**What lost.** Doubting the first frame after every gap made the finder's case hold: none of 299 pictures was late. But it takes a frame from each camera that skips two, and the check from outside demands that frame.
We learnt that by reading the check, which we could not run.

**A second attempt.** That doubt now holds from the start for a camera whose first frame names x264, since ffmpeg and GStreamer can both stamp as they read. Such a camera loses the frame after each true skip of two or more.
`CaptureClock.TheFirstPictureAfterAGapIsOldIfItComesFromX264` shows it. We thought of sparing any gap that is a whole number of intervals, but a camera whose timestamps jitter would then lose that frame at random.

**What is left.** The first picture after any other camera's first long stall is shown. When it comes, every packet so far is that of a camera that skipped pictures, so no rule can show the one and withhold the other.
Stalls of under 50 ms are believed, and an encoder that stays behind its queue looks like a slower camera. So the requirements still demand times of capture.

**Test.** `CaptureClock.AnEncoderThatStampsPicturesAsItReadsThemHidesNoLongStallOnceItsQueueHasShown`, and the expected failure `TheFirstPictureAfterSuchAnEncodersFirstStallIsKnownToBeOld`.
The finder's ffmpeg is now refused for [its reports](maple-8-impossible-reports.md), which gives that case no verdict. So a copy gives it `-copyts -start_time_realtime 1`, and a sensor that stamps by the wall clock.
After ten stalls, none of its 301 pictures was late in our one run, against 17 with 0.6.0. The first may be, if the next does not overtake it.
