# The cure for a forked chain failed if it took one command

**Found by** a model that tested from outside, as latch-4, in [the mend of badge-6](bug-badge-6-forked-chain-kept-for-good.md).

**How it showed.** Three revocations of the longer chain were repeated as one record of the shorter. The relay kept its own chain, and a revoked car its picture.

**Cause.** A record voids the credentials that were signed before its own number, so a repeat under a lower number voids fewer. The relay was right to refuse it.

**Fix.** That of [latch-3](bug-latch-3-cars-on-the-other-chain.md): the repeats come after the end of the longest chain.
