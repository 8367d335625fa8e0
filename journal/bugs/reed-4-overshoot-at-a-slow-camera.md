# A slow camera that changed its rate had too many bytes in a second

**Since replaced.** A stream's rate and share are now held by [measured bytes](../measured-rates.md).

**Found by** a model that tested from outside, as reed-4.

**How it showed.** A camera that went between 10 and 15 pictures a second had 116% of its rate in one second.

**Cause.** The encoder forgot a frame once it was a second old, less half a frame's time. At these rates that is up to 50 ms too soon, and the frame that it forgets is a tenth of the second.
We had cleared the same suspect for [axle-5](axle-5-overshoot-after-stalls.md), where the camera was quick.

**Fix.** The margin is at most 10 ms. In 36 patterns of 7 to 15 pictures a second, 17 were over 110% and up to 118%. Now none is over 109.1%.

**What lost.** The tester feared that a skipped picture could end the stream. We tried never skipping one that is due, but a gap of 217 ms stayed, since the next picture's time is not known, and seconds rose to 118% again.

**Cost.** Such a camera loses up to four pictures in seven seconds. In 5 of the 36 patterns, all with spells of 8 pictures a second or fewer, that left a gap of 192 to 230 ms, in which the view is lost.

**Since then.** A steady, slow camera lost its view by that, as [fern-2](fern-2-skip-lost-a-slow-view.md). With its mend, 4 of the 36 patterns are over again, by up to 113%.

**Test.** `TileEncoder.NoSecondHasATenthTooMuchWhileASlowCameraChangesItsRate` failed before. `ACameraThatOnlyJittersLosesNoPicture` guards the healthy case.
