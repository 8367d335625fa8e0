# The timer leaves the days before a fleet's first bytes open

**Found by** a model that tested from outside. It is ferret-6, and has [since been fixed](../three-homes-and-missed-ends.md#the-timers-first-days).

**How it showed.** After a loss past the cover, the bill of the fleet's first month exited 1 for good, though each day that had bytes was closed and sure.

**Cause.** The timer begins at the first day that has entries, and a loss touches every open day. That doubt is not false, since bytes with a wrong date can be in such a day.

| option | why it was not taken |
| --- | --- |
| Begin at the first of that month | It is two lines, and cures the expected failure. But for a fleet that began on the 29th, the timer's first run on three real relays went from 19 s to over 120 s, where we stopped it. The machine was heavily loaded. Tests that run the timer on today's date would then fail late in a month. |
| Close that month as one period once it is over | On paper. It would write a second archive of the whole month, unasked. |

**What changed.** The manual says to close the first month by hand.

**Test.** `KnownBugOfTheTimer.ItClosesTheDaysOfAMonthBeforeItsFirstBytes`.
