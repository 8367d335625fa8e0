# A half-closed day was not compared with the earlier bills

**Found by** a reading of the code, and shown on real processes.

**How it showed.** Every disk was lost, and another machine's close of a short day was interrupted. A backup of that day, or the close that finished it, then overlooked the
bytes that the half-closed shards lacked.

**Cause.** Such a day has no bill, so the check left it out. A backup reads it as open all the same.

**Fix.** The check reads it as a backup does, with the undecided ballots left out.

**Cost.** A half-closed day that is short stays so until a restore, or until the file is moved away.

**Test.** `EarlierBills.ADayThatIsHalfClosedIsStillCompared`. It calls a function that came with the fix, so the failure was seen only on real processes.
