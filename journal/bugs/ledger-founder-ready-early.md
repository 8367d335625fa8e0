# A founder that had lost its disk was ready too early

**Found by** the ledger's model. It is the known issue of overlapping changes, and seed 1 of that storm ran into it once other messages had shifted its draws.

**How it showed.** Disks were lost one after another, each after the last one's relay was ready, and bills ended in doubt with no entry missing.

**Cause.** A relay was filled for a shard's next epoch, and lost its disk while that was being decided. Its next life waited only for the shards that its city file gave it, and a newer file no longer gave it that one.

**Fix.** A relay that starts also waits for every shard that it has seen sealed.

**Test.** `Change.AFounderThatLosesItsDiskIsNotReadyWhileItsEpochIsDecidedThoughItsFileHasMovedOn`.

**Cost.** A shard that stays sealed keeps any relay that restarts beside its homes from being ready.
