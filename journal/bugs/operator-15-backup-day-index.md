# A flipped bit in a backup hid a car's day

**Found by** a model that tested from outside, as operator-15.

**How it showed.** `--car 1` gave 0 for 1,876 bytes.

**Cause.** The scrub never checked the days' digests.

**Fix.** It checks each against its cars'.

**Test.** `Restoring.ABackupWhoseIndexOfDaysIsDamagedIsRefused`.
