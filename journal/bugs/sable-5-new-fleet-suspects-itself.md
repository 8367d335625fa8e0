# A new fleet did not acknowledge cars with a newer city file

**Found by** a model that tested from outside. It is sable-5, which came with 0fa9d17a and was never released.

**How it showed.** Cars got a new city file before five relays that had never had a fault. They had no acknowledgement in 20 s.

**Cause.** A home that joined a new shard a moment after the first had no majority's word for it. So it recorded that its epoch might have ended, as after a rollback.

**Fix.** It records nothing while every home is in its first life, since no disk can then have been put back. The case now gives 41 acknowledgements.

**Test.** `OldEpochs.AreNotSuspectedInAFleetThatNeverRestarted`, which failed before.

**After a power cut** such cars still waited for `apply`, since they named only their city's version. They now add a digest of its sites, and a relay withholds nothing if that equals its own.
`LaterCity.AFileMadeAfterTheRestartWithTheSameSitesStopsNoAcknowledgement` was an expected failure. The test beside it gave cars only a later version, and now gives them a further site too.

**Cost.** Four bytes in each question. Cars of 0.6.0, and cars that get a change of sites before their relay does, still wait for `apply`.
