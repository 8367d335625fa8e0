# H.264 with long-term references was never kept, and a reason outlived its cause

**Found by** a model that tested from outside. It is cabin-12.

**How it showed.** 0 of 104 frames were kept. The record said "the watch has ended" for as long as a new watch showed nothing.

**Cause.** The record's decoder took only chained H.264. A reason was written only at a change of the view.

**Fix.** Such frames go to OpenH264 without the check for gaps that a camera needs. For the reason, see
[clients-3](clients-3-shown-with-no-player.md).

**Cost.** None.

**Test.** `Seen.test_h264_with_long_term_references_is_kept`. The reason has no test of its own.
