# Intra refresh resumed with damaged pictures

**Found by** a model that tested from outside. It is maple-11.

**How it showed.** After one lost packet, 27 mostly green pictures were shown as whole.

**Cause.** When ffmpeg begins at a recovery point whose frame number is 0, its pictures are still wrong after that sweep. Why is not known.

**Fix.** Pictures are withheld until a second sweep has ended. That holds for every start, and not only at 0, since the cause in ffmpeg was not found.

**Test.** `RtpDecoder.IntraRefreshThatIsJoinedAtFrameNumberZeroShowsNoDamage`, which failed before the fix. The finder's case holds.

**Cost.** Such a camera's video returns one sweep later, which is usually a second.
