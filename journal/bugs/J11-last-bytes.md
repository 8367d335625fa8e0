# H.264 that lacked its last bytes was shown if ffmpeg decoded it

**Found by** our own trials of [damage inside a camera](../camera-damage.md). It is part of J11.

**How it showed.** 8 of 80 cuts passed, all of ten bytes or fewer, and spoilt the bottom right blocks until the next key frame.

**Cause.** ffmpeg reads zeros past the end of a CABAC slice, and asks for no end mark at a picture's last block.

**Fix.** A second command is given each slice with ones after it, and a picture is shown only if both give the same. An arithmetic code keeps the
order of its numbers, so if the least and the greatest ending agree, the true one does too. A whole slice depends on neither. CAVLC must end on its
last bit, so it needs no second command.

**What lost, and wrong guesses.** No flag of ffmpeg's notices the cut. Refusing these forms would refuse intra refresh. Bytes that are altered and
still decode have no fix: the result is a valid stream of another picture, as [its own entry](J11-altered-bytes.md) shows.

**Cost.** Such a camera is decoded twice, side by side. At 720p in 4:2:2 two real cars showed 150 of 150 frames, as before.

**Test.** `EachForm.NoPictureIsWrongIfASliceLacksOnlyItsLastBytes`, which failed for 4:2:2 without the fix. No cut was tried on real cars.
