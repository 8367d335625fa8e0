# A new home that returned ended the doubt of a loss that it had no part in

**Found by** `LedgerModel`, past the cover, at seed 10004234. It was one of about 8,000 fresh seeds of that model.

**How it showed.** A site was retired, and two more of a shard's homes lost their disks. The shard's new home was missing, and the loss was accepted. When that home returned, the bill was sure
without an acknowledged entry.

**Cause.** An accepted loss records how many missing disks must return. That was the number beyond the cover, among either the earlier or the present homes, and any missing disk counted toward it.

**Fix.** The number also includes the missing disks that are not among those homes, since they may be the first to return.

**What lost,** on paper. To record which disks count for which homes would end such a doubt sooner, but needs a new kind of row. [That has since replaced this fix](ember-3-doubt-waited-for-a-newcomer.md).

**Cost.** A loss that is accepted during a change of sites may wait for one more disk than it needs.

**Test.** `ANewHome.ThatReturnsMakesUpNoLossAmongTheEarlierOnes`, seen to fail without the fix. The seed passes. It was not tried on real processes.

## The search

It ran the models of `LedgerModel` in equal shares, on a loaded machine, while the code changed. The counts are of batches of 50 fresh seeds that passed whole. The aim of 100,000 was not met.

| code | seeds that passed | failures |
| --- | --- | --- |
| before these fixes | 5,100 | 8 batches, of which we traced three to [a false loss in a new city](model-2-loss-in-a-new-city.md) |
| with that fix | 21,500 | none |
| with the fixes for a half-upgraded city | 8,200 | this one |
| with this fix | 4,600 | none |
| with those of folio-1 to folio-3 | 1,850 | none |
