# A bill for one day made the earlier bills forget bytes

**Found by** a reading of the code, and shown in virtual time.

**How it showed.** A day was closed short, and a restore made it up as adjustments. After a bill with `--day`, those adjustments could be lost again without a word. So could a
second statement that had taken over a later day's adjustments.

**Cause.** Once bytes were found in another day, the lower figure was noted. But a bill notes only its own days, so no figure had those bytes any more.

**Fix.** No figure is lowered. Adjustments stay noted as of the statements that they first rested on.

**Cost.** Each bill of such a day seeks its bytes among the later adjustments again.

**Test.** `EarlierBills.ABillOfADayThatWasMadeUpStillMissesWhatMadeItUp` and `EarlierBills.ABillOfAdjustmentsThatAStatementTookOverStillMissesThatStatement`, both seen to
fail without the fix.
