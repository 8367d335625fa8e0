# The manual's recording ended the driver's video

**Found by** a model that tested from outside. It is prism-4.

**How it showed.** The manual's pipeline that shows and records got no road if it started before its car.

**Cause.** The notices before the car is reached have another size, and `matroskamux` refuses a change. The source ends every branch at one branch's error.

**Fix.** That pipeline scales the recording to one size. That alone failed, because the source's chroma site also changed with the size, so that is now constant. The tester's script holds the old pipeline, so it was run with the same addition.

**Test.** `test_the_manuals_recording_may_start_before_its_car`, which reads the pipeline from the manual.

**Cost.** The recording's thread scales each picture.

**The second fix.** After a failed push, the source unlinks each failed branch that has no driver's screen, warns, and goes on. It links them again when it stops. The tester's unchanged script then held.
The tests are `test_a_recording_that_fails_does_not_end_the_screens_video` and `test_a_recordings_full_disk_costs_the_screen_nothing...`. The screens may miss the one picture that failed.
The failed element still posts its error, and an application that stops at any error, as `gst-launch-1.0` does, still ends its own screen.
