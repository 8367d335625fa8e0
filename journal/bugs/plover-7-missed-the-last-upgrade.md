# A relay that missed the last upgrade stays "not ready"

**Found by** a model that tested from outside. It is plover-7, which came with the rest of tools-12, and is open.

**Cause.** A relay now remembers that a site runs 0.5.0, and only that site's own hello ends that. No fix was tried, for lack of time.

**Test.** `KnownBugOfUpgrades.ARelayThatMissedTheLastOneSettlesThoughThatRelayHasDied`.
