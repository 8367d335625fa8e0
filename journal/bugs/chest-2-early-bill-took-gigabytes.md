# A bill early in the day made the next one take gigabytes

**Found by** a model that tested from outside, as chest-2. It came with [our own fix](tally-3-live-stream.md).

**How it showed.** A bill noted each leg while the shards had few streams. Once a quarter of the benchmarks' city had driven, the next bill took 3,842 MB, and the timer's close 3,212 MB.

**Cause.** To compare those legs, each of 64 threads read its shard's whole day by leg in one piece.

**Fix.** A day is read by stream first. If it has filled up, its legs are read in slices, and only the noted ones are kept.

**What lost,** on paper. To compare only streams from then on would hide a lost leg of a stream that has gone on.

**Cost.** All of that day's legs still travel, until a sure bill has noted its streams instead. A day with few streams is always read twice.

**Test.** `EarlierBills.AShardThatHasFilledUpSinceItsLegsWereNotedIsReadInPieces`, seen to fail without the fix. In the tester's script that bill now takes 103 MB, and 130 s on a loaded machine, where it took 79 s.
