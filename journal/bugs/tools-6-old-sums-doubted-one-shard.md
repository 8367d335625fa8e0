# A loss that only `bills-seen.txt` showed left other cars' bills sure

**Found by** a model that tested from outside. It is tools-6.

**How it showed.** The fleet's bill exited 1, and `--car 3` exited 0 with none of its 1,643 bytes.

**Cause.** A short sum took another path than a missing stamp, and that path never put the other shards in doubt.

**Fix.** Both end in `StampsSeen::with_loss`. The other shards are spared the days before the first that the file shows to have been open.

**Test.** `Stamps.SumsThatFallShortPutTheOtherShardsInDoubtButNotTheirClosedDays`.
