# The cure for a forked chain failed if it took one command

**Found by** a model that tested from outside, as latch-4, in [the mend of badge-6](badge-6-forked-chain-kept-for-good.md).

**How it showed.** Three revocations of the longer chain were repeated as one record of the shorter. The relay kept its own chain, and a revoked car its picture.

**Cause.** A record voids the credentials that were signed before its own number, so a repeat under a lower number voids fewer. The relay was right to refuse it.

**Fix.** That of [latch-3](latch-3-cars-on-the-other-chain.md): the repeats come after the end of the longest chain.
One command is then enough, and by those steps the tester's script holds.

**Cost.** The shorter cure is still refused, and `status` fails meanwhile. That is intended, and no open bug: the relay's cars would never take that record, as [latch-8](latch-8-relays-left-their-cars-chain.md) showed.

**Test.** `ForkedChain.ARelayRefusesOneRecordAfterTheEndOfTheShorterSinceItsCarsWouldNeverTakeIt` pins the refusal, and `ForkedChain.OneRecordAfterTheEndOfTheLongerMendsItForEveryRelayAndCar` the cure.
