# A relay never synced the ledger file that it started on

**Found by** a model that tested from outside. It is hazel-1, and 0.6.0 has it too.

**How it showed.** Three relays had their `data` folders moved with `cp -a`, one at a time, and each was ready before the next. They acknowledged 122,000 bytes, and the power failed before the kernel had
written the copies back. Each `ledger.db` returned empty, so SQLite dropped the synced log beside it, and the bill was a sure 0.

**Cause.** Commits sync only the log. The file itself was first synced at a checkpoint, on the guess that whoever had written it had synced it.

**Fix.** Before a relay's first job on a file that it has opened, it syncs that file, the folder's other files, the folder and its name. Until that succeeds it saves nothing.
`syncfs` would be one call, but waits for every other writer on that file system, and a relay must be back within 2 s.

**Test.** `FailedSync.AFileThatWasCopiedAndNeverSyncedIsSyncedBeforeAnythingRestsOnIt`, and the finder's script on ext4.

**My first fix caused lapwing-1,** which a second model found from outside. It synced each file in turn as the relay started, so with syncs of 1 s cars waited 10 to 12 s for it, in place of 3.
The syncs now run side by side on the store's thread (`FailedSync.AStartDoesNotWaitForThatSync`). That version has had no further tester.

**A replaced check.** `FailedSync.NoOrderOfFailuresRestartsAndCheckpointsLosesWhatWasSaved` demanded a save from a relay that had just opened a file which it could not sync, and that is this bug.
It now demands that exactly those saves fail too. That second model found it as strict on what survives. It demands less availability: a relay whose main file alone fails its syncs now stops saving.

**Cost.** A relay that starts on a large fresh copy saves nothing until that is on the disk.
