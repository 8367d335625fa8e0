# A second had too many bytes after short stalls

**Found by** a model that tested from outside, as axle-5. Release 0.4.0 had 125%.

**How it showed.** After a few stalls of 150 ms, one second had about 112% of the stream's rate.

**Cause.** The gaps are taken for a slower camera, so the next frames are larger. When the second was then full, each further frame could still have half of its size, with no bound on their sum.

**Fix.** A picture is skipped if even its squeezed size would take the second past 109%. In twelve patterns of stalls the worst second fell from 114% to 109.4%.

**What lost.** The tester also suspected the length of the window, but mending that changed none of the twelve. Holding the frame's limit to the squeezed size gave 113.8%.

**Cost.** Two pictures are skipped after such stalls, and the status says for 2 s that the rate is too low. In the encoder's other tests the rule strikes only after [a frame that was far too large](quill-6-overshoot-at-an-onset.md), where it skips 12.

**Test.** `TileEncoder.NoSecondHasATenthTooMuchAfterShortStalls` failed before.
