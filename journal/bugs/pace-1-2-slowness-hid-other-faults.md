# A slow round trip hid every other fault of a relay

**Found by** a model that tested from outside, as pace-1. [pace-2](pace-2-slightly-slower-relay-was-kept.md) has the same cause.

**How it showed.** With round trips of 50 ms or more, a relay that was cut off from a receiver was never left, and 0 of 47 damaged frames were rescued.

**Cause.** A relay is in one trouble at a time, and "slow" outranked "astray". A slow relay is left only for one that is 25 ms sooner in a race, so no audition ever began.

**Fix.** The sender now knows that a receiver is ill served, whatever worse trouble there is. That starts the search of a slow relay afresh, and each rival that answers is auditioned as well
as raced. Those auditions leave the served receivers their rescues, as others do. An audition lasts for at least four round trips.

**A second cause.** One rerun on real processes moved in time, and still rescued 0 of 48. With a slow way down, a new relay's clock is known too loosely for any repair until an answer has been
timed. That was asked for only if the last journey was quick, and the last was usually a repair that the relay had refused. It now goes by the last three answers. In our test that
had failed 13 of 14 failovers from a dead relay.

**A third cause.** After a relay had passed its audition, the receiver was summoned and called for once more, although its try had already come. That try is now answered at the move. With round trips of 136, 186 and
240 ms, the worst of seven phases took 1.84, 2.01 and 2.12 s before, and takes 1.71, 1.83 and 1.88 s.

**What is left.** With round trips of 276 to 400 ms we measured 2.4 to 4.0 s. Moving without an audition would be quicker, but a deaf receiver would then keep its stream moving for ever. We did not build that.

**Cost.** In a slow cell, a stream with a late receiver pays for auditions too.

**Test.** `Recovery.ARelayThatIsCutOffFromAReceiverIsLeftThoughEveryRoundTripIsSlow` and the three tests after it.
`SlowCell.ARelayThatIsCutOffFromAReceiverIsLeftInTimeWithLegsOf120Ms` shows the third cause. `KnownBugOfSlowCells.ARelayThatIsCutOffFromAReceiverIsLeftInTimeWithLegsOf200Ms` is expected to fail.
