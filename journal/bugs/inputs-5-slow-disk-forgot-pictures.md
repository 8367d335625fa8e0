# A slow disk emptied the memory of pictures

**Found by** a model that tested from outside. It is inputs-5.

**How it showed.** A car restarted while its camera replayed, and its disk took over 2 s to read the sketches. It showed 449 of 450 replayed pictures as live.

**Cause.** A late answer was replaced by an empty memory. So was a file that could not be read, which the finder had as a lead.

**Fix.** No picture is live until the files have been read. A late answer is taken in when it comes, a failed read is tried again each second, and the log says why.

**Test.** `LastingLiveness.NothingIsLiveUntilTheSketchesHaveBeenRead`, which failed before the fix. The finder's case and its control hold.

**Cost.** A moving car whose disk hangs or fails as its stream begins has no video until the disk answers. A standing one's is unverified.
