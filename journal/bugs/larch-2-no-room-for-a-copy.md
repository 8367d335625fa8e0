# A car with little room saved nothing after a restart

**Found by** a model that tested from outside. It is larch-2.

**How it showed.** A car with 16 kB free and 35 kB of revocations restarted, and its next drive was never billed.

**Cause.** The fix of specs-1, in f271d4c9, wrote a second copy of the revocations at each start. When that failed, they all went into the state file, which then did not fit either. No release had this.

**Fix.** They are written again in place, as a relay's log is.

**Test.** `StateFile.WritingItsRecordsAgainNeedsNoRoomForACopy`, which failed before the fix. The finder's case holds.
