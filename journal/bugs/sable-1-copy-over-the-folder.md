# A copy written over a data folder was not suspected

**Found by** a model that tested from outside. It is sable-1.

**How it showed.** Two of five relays were put back with `cp -a BACKUP/. data/`, and a third returned empty. The bill was sure and low. In 0.6.0 it gave 16,148 of 40,010 acknowledged bytes.

**Cause.** `folder-mark` named its own time of birth, and a file that is written over keeps that.

**Fix.** The mark names the time of change of an empty file beside it, which no copy can keep. The case and its control now give unsure bills.

**Test.** `test_snapshots.SnapshotTest.test_so_does_a_folder_that_a_copy_was_written_over`, which failed before.

**Cost.** `chown -R`, `chmod -R` or a hard link also makes the folder suspect, until its relay has next caught up. [gannet-1](gannet-1-chown-lay-in-wait.md) came of that. A tool that skips unchanged files took [a further fix](suspects-2-rsync-over-the-folder.md).
