# Short reports kept leaving out one relay's bytes

**Found by** the fault search, in seed 861000489. It is N3.

**How it showed.** Of 16 seeds of that scenario, 4 were short by 2,690 to 6,711 bytes.

**Cause.** A car remembered only the last session that it had told of a leg. So at each change of relay every leg was news again, and the lowest sites filled the two free places. In seed 4, site 4 was in none of over 20 reports to the other relays from 3 s to 4.7 s. An earlier trial took the largest legs first, but kept that short memory.

**Fix.** A car remembers what it has told each relay. A short report takes the legs with the most bytes that this relay has not been told.

**Test.** `ShortReports.ToManyRelaysLeaveOutNoLegForLong` and `Usage.ShortReportsToRelaysInTurnTellEachOfEveryLegAndTheLargestFirst`. None of 24 seeds now breaks the rule, and the worst is 504 bytes short.

**Cost.** A few words of memory for each leg and relay.
