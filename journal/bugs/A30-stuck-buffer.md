# A stuck buffer cost the healthy pictures after it

**Found by** a model that audited the tests. It is part of A30.

**How it showed.** A compressing camera gave one old picture, and the next three or four were withheld too.

**Cause.** Each picture is compared with the one before it, so the next healthy one seemed to jump as well, and the doubt lasted.

**Fix.** If a picture carries on from those before a lone old one, that one is dropped from the sequence and its doubt ends. [The decision](../noise-and-print.md#a-stuck-buffer) has the figures.

Our first version also dropped the pictures of a still scene, and so missed a driver's loop there. `test_a_driver_that_goes_round_its_old_buffers_is_withheld` caught that. The old picture must now have jumped.

**Test.** `Liveness.AStuckBufferCostsNoHealthyPictureAfterIt` was the expected failure.
