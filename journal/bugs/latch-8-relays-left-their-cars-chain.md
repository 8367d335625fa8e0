# Relays could leave the chain that every car was on

**Found by** a model that tested from outside, as latch-8. [The mend of badge-6](badge-6-forked-chain-kept-for-good.md) had caused it.

**How it showed.** An operator revoked a car in a city file that was one record behind, and restarted the relays. They took the file, and `status` passed. But every car had another record
under that number, so none learnt of the revocation.

**Cause.** A relay took a forked chain if that voided all that its own did. It did not ask what its cars would make of it.

**Fix.** It also works out what a car on its own chain would hold after taking the file's later records, and takes the file only if that voids all that the file does.

**Cost.** None.

**Test.** `test_a_relay_leaves_a_forked_chain_only_for_one_that_has_all_its_revocations` has a third step, and failed with it before.
