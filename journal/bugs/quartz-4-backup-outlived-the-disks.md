# A backup or an archive was sure and low if the disks went back while it was made

**Found by** a model that tested from outside. It is quartz-4.

**How it showed.** The command was suspended while every relay came back from a snapshot. Its file gave a sure 3,689 of 7,622 bytes.

**Cause.** Both looked at the stamps only before they read.

**Fix.** Both are [judged](../one-verdict.md) again before the file appears. The backup keeps the doubt, and the archive is not written.

**Test.** `test_no_archive_is_written_if_the_disks_go_back_during_the_close`.
