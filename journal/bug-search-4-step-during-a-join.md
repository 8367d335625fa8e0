# A clock that stepped during a join left a probe undated

**Found by** a model, with the fault search, as seed 88300814. It is search-4.

**How it showed.** A receiver's first probe, of 60 bytes, was billed as undated although no clock was wrong, which breaks `wrong_day`. Totals were right.

**Cause.** Its welcome left at 88 ms and came at 103 ms, and the lab stepped every clock by a day at 100 ms. So the sender's reading agreed only with what the receiver's clock had been.
A step just after the welcome would have done no harm, since the time last agreed goes on.

**Fix.** A car that has yet to agree on a time remembers its clock for 1 s after a step. A peer's reading that agrees with that one counts as agreed, at the sender too.

**Cost.** Two cars may share a wrong time, and one be set right within a second before they meet. Their bytes then go under the wrong day until a relay answers, where they were undated. That is what
happens anyway if it is set right a moment later.

**Test.** `Calendar.APeersReadingThatWasOnItsWayWhenOurClockSteppedStillGivesTheDay`. The seed passes.
