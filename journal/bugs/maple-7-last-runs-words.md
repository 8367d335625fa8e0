# A film had the last run's words

**Found by** a model that tested from outside. It is maple-7.

**How it showed.** After a restart, the film had a red VIEW LOST where the driver had NO CAMERA AHEAD.

**Cause.** A witness learnt that its output had a screen only from the first picture, and kept no blank before that.

**Fix.** It is told when it is made.

**Test.** `DriverRecord.TheWordsOfABlankBeforeARunsFirstPictureAreKept`.

**Cost.** A run that shows nothing now writes a small file whenever its words change, at most every 10 s. Each counts as 0.1 s of the kept minutes.
