# SQLite's log grew while queries overlapped

**Found by** a model that read the code; see [that reading](../independent-reading.md) (J28).

**How it showed.** By reading only.

**Cause.** The log starts over only at a moment with no reader.

**Fix.** Past 64 MB new readers wait until those at work have finished, and the log is begun anew. Writes do not wait.

**Test.** `SlowDisk.QueriesThatAlwaysOverlapDoNotLetTheLogGrowWithoutBound`.
