# A live stream hid its own lost legs

**Found by** a model that tested from outside, as tally-3.

**How it showed.** A stream went on through the loss of every disk, at another site. A sure bill for its first site fell from 999 bytes to 0.

**Cause.** [The earlier bills](desk-6-new-bytes-hid-a-loss.md) kept one sum for each stream, over all sites.

**Fix.** They keep each leg while a shard has up to 64 streams in that day.

**What lost.** Legs for every shard would be about 75,000 for each in the benchmarks' city. With more streams, a loss stays hidden only if every stream that it touched has
gone on. That is listed under desk-6.

**Cost.** The first bill of such a day reads it once more.

**Test.** `EarlierBills.AStreamThatGoesOnAtAnotherSiteHidesNoLostLeg`, seen to fail without the fix. The tester's script holds.
