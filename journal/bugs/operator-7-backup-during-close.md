# A backup that overlapped a close could not be read

**Found by** a model that tested from outside, as operator-7.

**How it showed.** 17 of 18 such backups were refused for good.

**Cause.** The rule for live relays was applied to a file.

**Fix.** In a file, a day that is not decided is open.

**Test.** `Restoring.ABackupThatOverlapsACloseHasThatDayOpen`.
