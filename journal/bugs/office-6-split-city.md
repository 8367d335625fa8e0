# `status` passed a city that was split in two

**Found by** a model that tested from outside, as office-6.

**How it showed.** All four relays were `ready`, and nothing was acknowledged.

**Cause.** One peer was enough.

**Fix.** A shard with no majority in reach is a trouble in `status`.

**Test.** `Replica.EachHalfOfASplitCityKnowsThatItHasNoMajority`.
