# A relay that had taken a forked chain refused every later revocation

**Found by** a model that tested from outside, as badge-6. It takes an operator who works from an older city file.

**How it showed.** A relay that had missed one revocation started with a file that had another in its place. No city file then suited all relays, and that one went on serving a revoked car.

**Cause.** A starting relay kept its stored chain unless the file began with every record of it.

**Fix.** It also takes a chain that has the same fleet keys and voids every credential that its own does. So the operator repeats the revocations in one chain, and restarts it. The refusal says so.

**What lost.** Changing chains in a reload would leave running sessions with numbers of records that mean something else.

**Wrong guess.** Our first steps for the operator were wrong in two ways, as [latch-3](latch-3-cars-on-the-other-chain.md) and latch-4 showed.

**Cost.** None.

**Test.** `test_a_relay_leaves_a_forked_chain_only_for_one_that_has_all_its_revocations` failed before.
