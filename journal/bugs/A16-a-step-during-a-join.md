# A step of the clock during a join left bytes undated

**Found by** an audit. It is A16, and was search-4.

**How it showed.** About 60 bytes had no day, though the two cars had agreed on it a moment before.

**Cause.** The peer's reading was compared with our clock as it was on arrival, and not as it was when the reading was taken.

**Fix.** The calendar keeps our clock as it was before its last step. A reading that may be from before then is compared with that too: a welcome from its join on, and a join for one second.

**Test.** `Calendar.APeersReadingThatWasOnItsWayWhenOurClockSteppedStillGivesTheDay`. It was not run on the real programs.

**Cost.** If two cars have the same wrong date, and ours is put right within that time, its bytes bear the wrong day until a relay answers, where they bore none.
