# Restarts erased the driver's record

**Found by** a model that tested from outside. It is clients-8.

**How it showed.** 2,000 failed starts erased every line, and seven short runs erased a minute of video.

**Cause.** The files were bounded by their number, and each run began a new one.

**Fix.** Lines are bounded by bytes, and a run goes on in the last file if that ends with a whole line. Pictures are deleted once the newer files
cover the minutes asked for, by the pictures' own times. No file is touched until the car has started or shown something.

**What lost, and wrong guesses.** The first draft read whole files to measure them, which is 275 MB for five minutes. It reads the entries' heads, for
at most 0.5 s at a time.

**Cost.** Those reads, once after each start.

**Test.** `RingFiles.ARunGoesOnInTheLastFileOfLinesUnlessThatIsFullOrTorn`, `DriverRecord.PicturesAreDeletedByTheTimeThatTheNewerOnesCover`.
