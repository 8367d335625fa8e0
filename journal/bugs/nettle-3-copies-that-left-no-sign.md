# Two ways of putting a folder back left no sign

**Found by** a model that tested from outside. It is nettle-3.

**How it showed.** Sure bills were low after a plain `cp` of the ledger's files, and after a `restore` into a copy.

**Cause.** A plain copy has the times of an ordinary write, and `restore` is one. By reading, the fix of gannet-1 also renewed the mark in whatever folder it found.

**Fix.** A relay notes its count of commits in `folder-reach` each second, and a ledger with fewer is suspect. It renews no mark while that file is not as it left it. `restore` first marks a copy as one.

**Test.** `FolderMark.*`, and `test_so_does_one_that_a_backup_was_then_restored_into`.

**Cost.** One small write a second, with no sync.
