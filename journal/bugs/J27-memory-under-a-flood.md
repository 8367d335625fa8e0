# A relay's memory seemed to grow under a long flood

**Found by** a model, in [the runs on separate machines](../separate-machines.md). It is J27.

**How it showed.** A relay in the lab had 200 MB after 7 s of a flood, and 302 MB after 200 s. That included the lab's own copies of downlinks, and the checker's queries.

**What we did.** The generator of `bench/relay` flooded a real `sidelink relay` for 330 s, with 1,500 cars and eight times their usual repairs. That was 16 million datagrams, on a busy machine, and the relay delivered 76% of the repairs.

| after, s | 30 | 60 | 120 | 180 | 210 | 270 | 330 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| resident, MB | 43.8 | 44.4 | 44.5 | 44.5 | 47.4 | 47.5 | 47.6 |

**Result.** It levels off within a minute. There was one later step of 3 MB, which we did not trace, and otherwise it grew by 0.2 MB in 270 s. Nothing was changed. We did not rerun the lab's relay, so the old growth is not explained.

**Test.** `Outsider.AFloodGrowsNoMemory` holds for the relay's core.
