# A restarted receiver was barred by its earlier run

**Found by** the last fault search of 0.4.0 ([class D](../search-0.4.0.md)), and shown on real processes by a model that tested from outside. It is K6.

**How it showed.** A receiver that restarted while its relay was paused was refused for over 45 s.

**Cause.** The sender took the counter of the old run's last probe as the least for the new run.

**Fix.** The first probe from a seat counts only if it comes in the reply to a call that was sent with or after the invitation.

**What lost, and wrong guesses.** Our first two tests paused the relay and passed on the old code. Holding its replies showed the bug.

**Cost.** None that we know of.

**Test.** `Recovery.AProbeOfAReceiversEarlierRunDoesNotBarItsNextRun`.
