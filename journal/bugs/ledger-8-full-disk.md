# A fresh start on a full disk exited, or found damage

**Found by** a model that tested from outside, as ledger-8.

**How it showed.** Five empty files were set aside in 35 s.

**Cause.** A reader took a file of no bytes for a foreign one, and a full disk was taken for a bad path.

**Fix.** Nothing reads a file that was never opened, and the folder is claimed again with each batch.

**Test.** `FullDisk.AFileThatCouldNotBeMadeIsNotDamaged`. Only the tester's script covers the missing folder.
