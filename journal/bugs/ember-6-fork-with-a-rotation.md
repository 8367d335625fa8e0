# The cure for a forked chain fails if one chain has a key's rotation

**Found by** a model that tested from outside, as ember-6, in [the cure of latch-3](latch-3-cars-on-the-other-chain.md). It is partly open.

**How it showed.** The longer chain had `rotate relay 2 --finish`, or `rotate fleet`. After the manual's steps, the relay on the shorter chain kept its own, and served a revoked car. `status` failed.

**Cause.** `--finish` revokes the relay's old key, and the steps did not say to repeat that. A new fleet key cannot be repeated at all: a car that has another record under that number can check no later one.

**What was done.** The program is right to refuse both, and is unchanged. The manual now says to [give that relay new keys](flint-3-cure-for-a-fork-was-refused.md), and for a fleet key to remove the relay's `city-in-use.toml`. With either step, the tester's script holds.

**What lost.** A relay that took such a file by itself would make `status` pass while its cars could never learn another revocation, which is [latch-8](latch-8-relays-left-their-cars-chain.md).

**Still open.** After a fork with a new fleet key, each car that followed the other chain needs the city file by hand.

**Test.** `ForkedChain.AFinishedRotationOfARelaysKeyIsRepeatedByAnother` pins the first step. `KnownBugOfForks.RepeatedRevocationsDoNotMendOneThatHasANewFleetKey` is expected to fail.

**Since then.** [Revocations that stand alone](../revocations-stand-alone.md) have replaced this mend, and ended the bug.
