# A copy written over a data folder was not suspected

**Found by** a model that tested from outside. It is sable-1.

**How it showed.** Two of five relays were put back with `cp -a BACKUP/. data/`, and a third returned empty. The bill was sure and low. In 0.6.0 it gave 16,148 of 40,010 acknowledged bytes.

**Cause.** `folder-mark` named its own time of birth, and a file that is written over keeps that.

**Fix.** The mark names the time of change of an empty file beside it, which no copy can keep. The case and its control now give unsure bills.

**Test.** `test_snapshots.SnapshotTest.test_so_does_a_folder_that_a_copy_was_written_over`, which failed before.

**Cost.** `chown -R`, `chmod -R` or a hard link also makes the folder suspect, until its relay has next caught up. By reading, a tool that skips unchanged files, as `rsync` does, is still missed, like a snapshot (`KnownBugOfSnapshots`).
