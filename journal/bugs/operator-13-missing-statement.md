# A ballot without its statement read as an empty day

**Found by** a model that tested from outside, as operator-13, and its sequel as office-14.

**How it showed.** With an archive restored on one relay, which then stopped, a sure 49,371 bytes fell to 21,916. Closing the next day then billed
7,184 bytes twice.

**Cause.** A query wrote a decided ballot back without its statement, and a missing statement looks like an empty one.

**Fix.** The ballot's manifest has the weight of the statement's rows. Bills, closes and backups weigh a statement before they rely on it. `restore`
adds manifests to statements of earlier releases.

**What lost.** Copying the statement before the ballot would have to be done by every path, background repair included. A digest cannot be merged if
two copies disagree, while a weight only grows.

**Cost.** Two more questions for each shard with closed days. One car's bill now has its homes scan the whole shard's statement lines for the period.

**Test.** `Restoring.AShardThatHasABallotWithoutItsStatementIsUnsureAndClosesNothingTwice`.
