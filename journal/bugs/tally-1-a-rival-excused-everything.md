# A rival statement excused any loss of adjustments

**Found by** a model that tested from outside, as tally-1. Like [tally-2](tally-2-undated-bytes-of-a-rival.md), it came with [our own fix](till-2-which-adjustments-may-move.md).

**How it showed.** Every disk was lost, and a day was closed again before its archive was back. A sure bill then lacked 3,064 bytes of adjustments that an earlier one had. With
undated bytes, a bill that was whole was called short.

**Cause.** A new rival switched the comparison of adjustments off. The sum of undated bytes left out those that only a rival has.

**Fix.** Adjustments are noted with the time of the newest statement that they rest on. If one of those has been replaced since, they must have changed by just the difference
between the two. The sum takes in rivals.

**What lost.** To excuse only a gain would let a lower second statement hide the loss, since what it lacks becomes adjustments too.

**Cost.** One more read of the ballots for a shard with adjustments.

**Test.** `EarlierBills.ADayThatIsClosedAgainExcusesOnlyWhatItsNewStatementTakesOver` and `EarlierBills.UndatedBytesThatOnlyARivalStatementHasAreNoLoss`, both seen to fail
without the fix. The tester's scripts hold. A seeded search of such restores, `EarlierBills.NoDoubtIsLeft...`, found no false doubt in 250 seeds.
