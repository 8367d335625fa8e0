# Repairs after a lost greeting went unbilled

**Found by** the fault search, in seed 857000219 with its cut made one-way.

**How it showed.** A relay passed 8,774 bytes of repairs to a viewer that had no keys to count them, and lost power.

**Cause.** The sender granted repairs as soon as it had heard a try, and the relay cannot know that its greeting was lost.

**Fix.** This takes up [the design that had been set aside](../seats-and-greetings.md): no grant until an answer has reached the viewer through that relay. The answer must also have been sent after the last invitation, so a late echo of an earlier seat does not count.

**Test.** `Greetings.NoRepairGoesUnbilledIfOneIsLostAndItsRelayThenLosesPower`. Two tests needed a sender that grants early, as one of 0.6.0 still does. Their scenes now show that ours does not. What they checked is in `Seat.IsSentNothingBeforeItsGreeting` and `Greetings.ACarCountsTheDownlinksThatCameBeforeItsGreeting`, which build that sender's datagrams by hand.

**Cost.** Repairs through a new relay begin one echo later. [The figures](../short-bills.md) are for all of these fixes together.
