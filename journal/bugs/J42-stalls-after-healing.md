# Four seeds of 0.2.0 stalled after their faults had healed

**Found by** a model, with [the last fault search of 0.2.0](../results-0.2.0.md). It is J42.

**How it showed.** In seeds 20009498 and 20057920 a receiver had no acknowledgement in the last 4.5 s. In 20029771 and 20093489 a stream had no repair.

**What we did.** Today's search draws other scenarios from those seeds, so their passing proved nothing. We built 6e3013a3, saw all four fail there again, and ran the scenarios that it
drew under today's program. All four keep every promise. In their last 4.5 s every car of the convoy in question has acknowledgements, and every receiver has repairs.

**Cause.** We did not find it. In the old records those receivers went on hearing from their relays, so the path was up. The path has been rewritten since, and we do not know which change mended this.

**Status.** It is closed. Those four seeds of 0.2.0 are all the evidence that there ever was, and the code that failed them is gone. No seed of 3,000 fresh ones stalls after its faults have healed.

**Test.** None was added. The search still judges the healed time of every seed.
