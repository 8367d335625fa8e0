# The fence refused a radio that is routed by source address

**Found by** a model that tested from outside (link-6).

**How it showed.** With the radio's subnet in a table of its own, no frame was shown.

**Cause.** The question of [the fence](connectors-1-video-over-cellular.md) to the kernel left out the socket's own address.

**Fix.** It has that address now.

**Cost.** None.

**Test.** `test_a_radio_that_is_routed_by_its_source_address_is_used` in `tests/programs/test_fence.py`.
