# A count that went back past the first one was believed

**Found by** a model that tested from outside. It is prism-1.

**How it showed.** A stream began at 110 of a loop of 200 counts of 8 bits. The next pass was shown as live.

**Cause.** The new rule for counts, in 8dbc2dcd, took the step from 199 to 0 for a jump ahead, to where no count had been. No release had this.

**Fix.** A count up to 4,096 behind is taken to have gone back, whether or not this run was given it. So a jump is never believed in 12 bits or fewer.

**Test.** `SensorCounter.ALoopThatBeganBeforeTheFirstCountIsOld`, which failed before the fix. The finder's case holds.

**Cost.** A true jump of such a count is withheld until it comes round. With 16 bits, one pass of a loop of over 18 minutes can still be believed after a restart.
