# A relay never synced the ledger file that it started on

**Found by** a model that tested from outside. It is hazel-1, and 0.6.0 has it too.

**How it showed.** Three relays had their `data` folders moved with `cp -a`, one at a time, and each was ready before the next. They acknowledged 122,000 bytes, and the power failed before the kernel had
written the copies back. Each `ledger.db` returned empty, so SQLite dropped the synced log beside it, and the bill was a sure 0.

**Cause.** Commits sync only the log. The file itself was first synced at a checkpoint, on the guess that whoever had written it had synced it.

**Fix.** Whenever a relay opens its file for writing, it syncs that file, the folder's other files, the folder and its name. Until that succeeds it saves nothing.
`syncfs` would be one call, but waits for every other writer on that file system, and a relay must be back within 2 s.

**Test.** `FailedSync.AFileThatWasCopiedAndNeverSyncedIsSyncedBeforeAnythingRestsOnIt`, and the finder's script on ext4.

**A replaced check.** `FailedSync.NoOrderOfFailuresRestartsAndCheckpointsLosesWhatWasSaved` demanded a save from a relay that had just opened a file which it could not sync, and that is this bug.
It now demands that exactly those saves fail too. Its seed, its faults and its check of what survives are the same.

**Cost.** A relay that starts on a large fresh copy saves nothing until that is on the disk.
