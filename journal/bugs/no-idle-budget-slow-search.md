# A stream with no idle budget found a healed relay late

**Found by** a model that read the code of paths-6's fix.

**How it showed.** A viewer of 0.5 Mbps had no downlink at any of nine relays, while the other viewer was being repaired. When one relay healed, it had no path for over 6 s.

**Cause.** Only idle money lifted the back-off, and the other viewer's repairs left none. The search then tried about one relay a second.

**Fix.** The search for a viewer that hears its sender, and has had no relay for 2 s, is upkeep. Every relay is tried each 0.72 to 1.76 s, by the income, and the budget keeps room for that. The stream's own relay keeps its gap of 0.72 s.
A call's reply that holds fewer than three probes also gives back what was paid for the others. Counts like that one made the budget reckon a quarter more than was billed in seed 857001111.

**What lost.** With 40% of the income for the search, the other viewer of 0.6 Mbps kept 16 of its 42 repairs, and with 30% it kept 20. With 15% it keeps 28.

**Test.** `Recovery.AStreamWithNoIdleBudgetFindsTheOneRelayThatHealsInTime`, which was the expected failure.

**Cost.** At 0.5 Mbps with nine relays the search takes about 2 of the 5 kB that each second earns, and the others had no repair for 8 s as it began. That is [road-11](road-11-deaf-receiver-drained-the-others.md).
