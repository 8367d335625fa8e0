# An output with no screen erased the kept video

**Found by** a model that tested from outside. It is maple-5.

**How it showed.** After 85 s of counting frames, no picture of the driver's was left.

**Cause.** Its empty entries counted as minutes of video.

**Fix.** Such an output writes lines, and no entries.

**Test.** `DriverRecord.AnOutputWithNoScreenTakesNoneOfTheKeptMinutes`.

**Cost.** It has no film, where it had one with no pictures.
