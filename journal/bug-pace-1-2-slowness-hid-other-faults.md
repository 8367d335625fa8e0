# A slow round trip hid every other fault of a relay

**Found by** a model that tested from outside, as pace-1. [pace-2](bug-pace-2-slightly-slower-relay-was-kept.md) has the same cause.

**How it showed.** With round trips of 50 ms or more, a relay that was cut off from a receiver was never left, and 0 of 47 damaged frames were rescued.

**Cause.** A relay is in one trouble at a time, and "slow" outranked "astray". A slow relay is left only for one that is 25 ms sooner in a race, so no audition ever began.

**Fix.** The sender now knows that a receiver is ill served, whatever worse trouble there is. That starts the search of a slow relay afresh, and each rival that answers is auditioned as well
as raced. Those auditions leave the served receivers their rescues, as others do. An audition lasts for at least four round trips.

**A second cause.** One rerun on real processes moved in time, and still rescued 0 of 48. With a slow way down, a new relay's clock is known too loosely for any repair until an answer has been
timed. That was asked for only if the last journey was quick, and the last was usually a repair that the relay had refused. It now goes by the last three answers. In our test that
had failed 13 of 14 failovers from a dead relay.

**What is left.** Noticing, an audition and a move take about nine round trips, besides 1.2 s of waits. With round trips of 136 ms we measured 2.06 s, and with 240 ms 2.65 s. Moving
without an audition would still take about 2.3 s there, by our sums, and a deaf receiver would then keep its stream moving for ever. We did not build that.

**Cost.** In a slow cell, a stream with a late receiver pays for auditions too.

**Test.** `Recovery.ARelayThatIsCutOffFromAReceiverIsLeftThoughEveryRoundTripIsSlow` and the three tests after it.
`KnownBugOfRepairs.ARelayThatIsCutOffFromAReceiverIsLeftInTimeInAVerySlowCell` is expected to fail.
