# A dead standby is kept if it was quicker than the others

**Found by** a model that tested from outside, as birch-2. It is what the mend of [spoke-1](spoke-1-standby-that-died-unseen.md) left, and is open. Release 0.4.0 does not have it.

**How it shows.** Among 20 slow relays, the one in use was killed, and 0.3 to 0.75 s later the quickest of the rest. Four of five failovers took 2.6 to 2.95 s.

**Cause.** A standby that leaves its call unanswered only loses its head start. So it still outranks every relay that was over 12.5 ms slower.

**Not tried.** Such a standby should be dropped. It was found too late for a mend to be tested.

**Test.** `KnownBugOfManySlowNeighbours.ADeadStandbyIsKeptIfItWasQuickerThanTheOthers` is an expected failure.
