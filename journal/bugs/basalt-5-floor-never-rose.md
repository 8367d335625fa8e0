# One small picture ended a car's repairs for its whole run

**Found by** a model that tested from outside. It is basalt-5.

**How it showed.** A compositor gave pictures of 16 by 16 until its camera's first key frame. The stream of 2 Mbps then counted as thin, and missed 15% of its frames with no rescue.

**Cause.** The floor followed the smallest picture ever seen.

**Fix.** It falls at once, and rises after a second of larger pictures.

**Test.** `test_the_floor_rises_again_after_small_pictures`, and the finder's script.

**Cost.** The rise begins a new stream, as the fall does, so viewers join again.
