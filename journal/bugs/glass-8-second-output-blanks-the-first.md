# A second output that began on the same car blanked the first

**Found by** a model that tested the fix of [clients-19](clients-19-ahead-blank-while-watched.md) from outside. It is glass-8, and that fix caused it.

**How it showed.** With H.264 from a camera that ignores requests for key frames, the first output said VIEW LOST for 520 ms, six times in six.

**Cause.** The new view's need for a key frame was reported as a failed decode, which makes the core withhold frames from both views.

**Fix.** While another view of that car still decodes, the car only asks for a key frame.

**Cost.** None.

**Test.** `Watches.test_a_second_output_that_waits_for_a_key_frame_does_not_stop_the_first`.
