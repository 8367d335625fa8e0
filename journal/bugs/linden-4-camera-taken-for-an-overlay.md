# A camera behind `imagefreeze` was still taken for an overlay

**Found by** a model that read the fix of [linden-4](linden-1-to-6-third-look-at-cameras.md).

**How it showed.** A camera of 5 pictures a second went through `imagefreeze` into a compositor, over a black background that was two pixels wider. All 33 pictures drawn were over 50 ms old, and some over 200 ms.
So were all 31 where the mixer enlarged a small camera to fill the picture.

**Cause.** An input was an overlay if its source was narrower than any other. A source that names no width, such as `udpsrc`, counted as the widest. Neither says how much of the picture an input fills.

**Fix.** Slow inputs are overlays only if a mixer is known to draw them in a quarter of the rows or less, all together. A camera's print may fill as much, and that is too little to pass for a live road.
The other inputs' sizes no longer matter.

**Cost.** A still or slow overlay that is taller withholds the video, with a warning. A second camera that is drawn that small cannot be told from a gauge, so its age is not checked.

**What lost.** Withholding every pipeline with `imagefreeze` would end the video of each car that draws a logo.

**Tests.** `test_so_it_is_beside_a_wider_input` and `test_so_it_is_if_it_is_small_and_the_mixer_enlarges_it`. Our one pipeline with a source of no width gave no picture under the old rule, so that case has no test.

We also tried a slow camera straight into a compositor, one that stalls there, and one behind `videorate`. None showed a late picture.
