# `recover` never ended without half of the sites

**Found by** a model that tested from outside, as operator-12.

**How it showed.** With a feed of three sites of six dark, no shard caught up.

**Cause.** Homes waited for most of the city even for a shard that they held.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `LostSites.AFailureDomainWithHalfOfTheSitesCanBeDoneWithout`.
