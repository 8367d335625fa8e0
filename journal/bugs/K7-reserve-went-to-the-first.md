# A thin stream's reserve went to whoever asked first

**Since replaced** by [one rule of hunger](../narrow-rescues.md).

**Found by** a model, with the simulator, while it traced what was [left of K7](K7-needless-repairs.md). It is open.

**How it showed.** In 150 runs of four streams of 0.5 Mbps, with fades of 10 to 20% for 25 s, 56 runs had a receiver whose rescues stopped. Repairs came in bunches, with droughts of 2 to 3 s between.

**Cause.** Ordinary repairs took two thirds of the free income. And a receiver could draw on the reserve after only three misses, so little was left for one whose repair had failed.

**What we tried.** We made the reserve larger, and asked for more misses. The first row is the product as it stands.

| reserve | misses | runs whose rescues stopped | frames rescued in a run |
| --- | --- | --- | --- |
| a third | 3 | 56 | 117 |
| five sixths | 3 | 44 | 104 |
| a third | 6 | 41 | 122 |
| a third | 12 | 33 | 125 |
| two thirds | 8 | 25 | 117 |
| half | 8 | 28 | 120 |

**What lost.** Saving a repair for any receiver with more misses, and not only for one with clearly more, left 55. So did refusing repairs that are likelier late than not.

**Why none was kept.** The last row halves these failures, but may do harm elsewhere. The scenario of the search's seed 52701761 then had a receiver with no rescue after a fault in 10 of 130 seeds, against 6,
which could be chance. That scenario's own seed passes or fails with any change to the cars. With fades of 3%, a stream of 0.5 Mbps also missed 5.28% of frames, against 5.21%. We did not try the larger reserve or the eight misses alone in that scenario.

**What is left.** Three receivers each have a repair about every 2 s, so one or two late ones leave 4 to 6 s without a rescue. The scenario of seed 88302114, which has young narrowed streams, fails in 10 of 60 seeds either way.

**On the real programs.** In 60 s at 0.5 Mbps with 10% loss, each of three receivers had 33 or 34 rescues, and the longest gap that counted was 3.7 s. That kept the promise.

**Test.** `KnownBugOfThinStreams.OneOfTheReceiversGoesSecondsWithoutARescue` is expected to fail. It makes three repairs late, where the test that it replaces searched 80 seeds.
