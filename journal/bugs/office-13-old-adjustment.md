# A restore billed an old adjustment again

**Found by** a model that tested from outside, as office-13.

**How it showed.** 144 bytes for each sender, after an upgrade from 0.3.0.

**Cause.** A leg was trusted once its own day was restored, though the day that had adjusted it was not.

**Fix.** Such a leg waits for that day's archive too.

**Test.** `AnAdjustmentWhoseEntryWasDropped.IsNotBilledAgainThoughItsOwnDayIsRestored`.
