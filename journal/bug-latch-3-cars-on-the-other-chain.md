# The cure for a forked chain left cars on the other one

**Found by** a model that tested from outside, as latch-3, in [the mend of badge-6](bug-badge-6-forked-chain-kept-for-good.md).

**How it showed.** The manual said to repeat the other chain's revocations in one chain. Cars that had followed the other chain then never learnt of the first one's, and showed video to a revoked car.

**Cause.** Records are numbered, and a car takes only the next number. It had another record under the number that mattered.

**Fix.** The steps were wrong, and the program is unchanged. They now start from the longest chain, and repeat the revocations of all chains after its end, where every car takes them.

**What lost.** Chaining records by hash would make such cars refuse all later revocations, and is a new format.

**Cost.** A member that got new keys while the chains differed is revoked again, and must be enrolled again.
