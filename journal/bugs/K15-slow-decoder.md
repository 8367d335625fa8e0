# A slow decoder was blamed on the camera's clock

**Found by** earlier testing of 0.4.0, and listed as K15.

**How it showed.** The status advised `counted_timestamps`.

**Cause.** Frames that wait for the decoder look like those of a camera that is behind.

**Fix.** If decoding took over 80% of the last second, the status says that instead.

**Cost.** None.

**Test.** `test_a_camera_that_is_too_much_to_decode_is_not_blamed`.
