# `close` aborted when its archive did not fit

**Found by** a model that tested from outside, as office-4.

**How it showed.** SIGABRT, and the partial file kept the disk full.

**Cause.** The error was thrown on a worker's thread.

**Fix.** It is caught there, and partial files of dead runs are removed before writing.

**Test.** `FullDisk.ABackupThatOtherThreadsFillFails...` aborts without the fix. It also showed that a failed run left SQLite's journal behind, which now goes too.
