# A fast clock dates a loss that a bare majority accepts

**Status.** Replaced by [losses without clocks](../losses-without-clocks.md).

**Found by** a model that tested from outside, as slate-2. It is open.

**How it shows.** Three of four sites ran, one with a clock 400 days fast, and a loss was accepted without the fourth. Later days' bills exited 1, also after the clock was set right. No bill was falsely sure.

**Cause.** A loss has the date that a majority of the homes' clocks do not pass. With only that many dates, it is the fastest clock's. Only a further home's date lowers it, so an empty relay for the missing site ends the doubt.

**Not tried.** A home could lower its own date. The like rule for survivors has already given a sure, low bill, as [slate-5](slate-5-slow-start-moved-a-loss-back.md).

**Test.** `KnownBugOfLossDates.AFastClockInABareMajorityDatesAnAcceptedLoss` is an expected failure.
