# The cure for a forked chain left cars on the other one

**Found by** a model that tested from outside, as latch-3, in [the mend of badge-6](badge-6-forked-chain-kept-for-good.md).

**How it showed.** The manual said to repeat the other chain's revocations in one chain. Cars that had followed the other chain then never learnt of the first one's, and showed video to a revoked car.

**Cause.** Records are numbered, and a car takes only the next number. It had another record under the number that mattered.

**Fix.** The steps were wrong. They now start from the longest chain, and repeat the revocations of all chains after its end, where every car takes them. By those steps, the tester's script holds.
Since [latch-8](latch-8-relays-left-their-cars-chain.md), the relay with the other chain also refuses the old cure, so `status` fails until the fork is mended in full.

**What lost.** Chaining records by hash would make such cars refuse all later revocations, and is a new format. Letting a reload change a car's chain would leave running sessions with numbers
of records that mean something else, and would reach only cars that are given the file.

**Cost.** A member that got new keys while the chains differed is revoked again, and must be enrolled again.

**Still open.** If that relay loses its `city-in-use.toml` first, nothing remembers the other chain but the cars. On the real programs, `status` then passed, and the revoked car kept its picture until the others had
restarted with the new city file. A car tells a relay only how many records it has, so telling the chains apart needs a change to the wire.

**Test.** `ForkedChain.OneRecordAfterTheEndOfTheLongerMendsItForEveryRelayAndCar` pins the steps. `KnownBugOfForks.ACarThatFollowedAnotherChainMissesARevocation` is expected to fail.

**Since then.** [Revocations that stand alone](../revocations-stand-alone.md) have replaced this mend, and ended the bug.
