# A clock that stepped during a join leaves a probe undated

**Replaced in part** by [second-counts.md](../second-counts.md).

**Found by** a model, with the fault search, as seed 88300814. It is search-4, and is open.

**How it showed.** A receiver's first probe, of 60 bytes, was billed as undated although no clock was wrong, which breaks `wrong_day`. Totals were right.

**Cause.** Its welcome left at 88 ms and came at 103 ms, and the lab stepped every clock by a day at 100 ms. So the sender's reading agreed only with what the receiver's clock had been.
A step just after the welcome would have done no harm, since the time last agreed goes on.

**What was tried.** A car that had yet to agree on a time remembered its clock for 1 s after a step, and took a peer's reading that agreed with that one. The seed passed.
But a clock that had just been put right then gave way to a wrong one, which is [spoke-3](spoke-3-clock-just-put-right.md). That is worse, so we undid the change.

**Test.** `KnownBugOfCalendars.APeersReadingThatWasOnItsWayWhenOurClockSteppedStillGivesTheDay` is expected to fail.
