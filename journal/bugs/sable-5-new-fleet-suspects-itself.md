# A new fleet did not acknowledge cars with a newer city file

**Found by** a model that tested from outside. It is sable-5, which came with 0fa9d17a and was never released.

**How it showed.** Cars got a new city file before five relays that had never had a fault. They had no acknowledgement in 20 s.

**Cause.** A home that joined a new shard a moment after the first had no majority's word for it. So it recorded that its epoch might have ended, as after a rollback.

**Fix.** It records nothing while every home is in its first life, since no disk can then have been put back. The case now gives 41 acknowledgements.

**Test.** `OldEpochs.AreNotSuspectedInAFleetThatNeverRestarted`, which failed before.

**What is left.** After a power cut such cars still wait for `apply` (`KnownBugOfLaterCities`). A car names only its city's version, so the relay cannot tell a revocation from a growth that it has forgotten.
