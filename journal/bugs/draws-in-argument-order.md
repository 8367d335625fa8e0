# An expected failure did not show on ARM64

**Found by** CI.

**How it showed.** `KnownBugOfChanges.ADisplacedHomeThatHasCaughtUpIsStillLostToItsFormerShards` rested on one seed of the ledger's model. Under `make test-arm64` that seed
passed, so the test said that its bug no longer showed. The same test had been run only on x86-64 before.

**Cause.** The model drew several random numbers among one call's arguments. GCC evaluates those from the right on x86-64, and from the left on ARM64, so the seed told another story there.

**Fix.** The model draws them one after another, in the order that x86-64 had. No seed's story changes there, and ARM64 now has the same. Other tests that draw among arguments
must hold for any story, so they were left alone. The simulator names each of its dice.

**Test.** That expected failure, which then showed on both processors.
