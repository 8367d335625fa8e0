# The manual advised an option of ffmpeg that hides a stall

**Found by** a model that tested from outside. It is maple-12.

**How it showed.** With `-use_wallclock_as_timestamps 1`, pictures were up to 161 ms old after the camera's ffmpeg had stalled.

**Cause.** The option replaces the driver's capture time with the time of reading. The packets are then those of a camera that skipped a few pictures.

**Fix.** The manual no longer advises it, and says why.

**Test.** None. The finder's control is the camera that the manual now describes, and it held. The finder's case names the option itself, and still shows old pictures. Withholding frames whose
timestamps come much closer together than usual might cover it, and was not tried.
