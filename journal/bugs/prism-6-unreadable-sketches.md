# An unreadable file of sketches ends a moving car's video

**Found by** a model that tested from outside. It is prism-6.

**How it showed.** Reading `pictures-seen.old` gave EIO, and no picture was shown. The manual said that a failing disk stops no video, and `disk_trouble` stayed empty.

**Cause.** It is the cost of the fix of inputs-5. Without that file a replay cannot be told from live video, so the two promises conflict, and the first one wins.

**Fix.** None. The manual now states the exception, and the log and the stream's trouble name the cause. `disk_trouble` still does not, and it is among the known issues.

**Test.** `KnownBugOfSketches.AFileThatCannotBeReadStopsNoVideo` is its expected failure.
