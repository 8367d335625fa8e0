# A multicast camera's group was not joined again

**Found by** a model that tested from outside. It is inputs-11.

**How it showed.** The camera's link went and returned with the same index, and no video came.

**Cause.** `CameraGroup` joined only when the index changed.

**Fix.** It also joins anew after each half second in which nothing was heard.

**Test.** `test_a_multicast_camera_is_joined_again_when_its_link_returns_with_the_same_index`, which failed before the fix. The finder's case holds.

**Cost.** A silent camera's link carries two leaves and joins a second.
