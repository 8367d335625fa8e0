# A clock that was set back in a gap hid untimed cars until a restart

**Found by** our own reading of the rules for GNSS time.

**How it showed.** The car neither showed cars that give no time, nor was shown by them.

**Cause.** The step counted as a lag for good.

**Fix.** A synchronised wall clock that agrees with the fixes ends that.

**Test.** `TimedFixes.WhoseClockIsSetBackInAGapAreComparedWithUntimedCarsOnceASynchronisedClockAgrees`. `KnownBugOfFixes.AClockThatIsSetBackInAGapHidesCarsThatGiveNoTimeForGood` stays for a car with no such clock, where the fixes equal those of a receiver that has become late, and the car behind would seem ahead.

**Cost.** None. A third car's time still does not end it.
