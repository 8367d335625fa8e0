# A slow disk kept more video than was asked for

**Found by** a model that tested from outside. It is cabin-10.

**How it showed.** Nothing had been deleted after 140 s, where one minute was asked for.

**Cause.** Writes were counted as a measure of time.

**Fix.** A file ends after 10 s, and is deleted by its pictures' own times. See [clients-8](clients-8-restarts-erase-the-record.md).

**Cost.** None.

**Test.** `RingFiles.AFileEndsByItsAgeHoweverFewWritesItHad`.
