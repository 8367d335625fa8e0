# The manual's first command for passing H.264 through gave no video

**Found by** a model that tested from outside. It is maple-10.

**How it showed.** The car withheld it as a frozen camera.

**Cause.** GStreamer's default test pattern mostly stands still.

**Fix.** The command now makes coarse noise.

**Test.** The finder's case, which runs the manual's own words, holds on idle cores. On busy ones the encoder fell behind, and its video was rightly withheld. `test_the_manuals_cameras_give_live_video_that_is_passed_through` runs both commands with smaller pictures.
