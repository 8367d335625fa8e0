# Frames that ended in filler never reached the ffmpeg command

**Found by** a model that tested from outside, as connectors-9.

**How it showed.** 4:2:2 was never shown, and intra refresh not after one loss.

**Cause.** The marker was dropped unless its unit was a slice.

**Fix.** A marked unit of another kind ends an open picture, for the decoder that needs to be told.

**Cost.** None that we know.

**Test.** `RtpDecoder.AFrameThatEndsInFillerIsWholeForTheFfmpegCommandToo`.
