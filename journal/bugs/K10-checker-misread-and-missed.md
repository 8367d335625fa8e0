# The checker misread one seed, and missed two kinds of fault

**Found by** a model that reviewed 0.4.0 ([review-0.4.0.md](../review-0.4.0.md)). It is K10.

**How it showed.** Seed 1636 broke `acknowledged_entry_lost` with no byte lost. `starved` did not see streams of fixed size. The search no longer
caught the planted bug `relay-count-not-carried-on`.

**Cause.** Each run of a car numbers its reports from 0, and the checker matched an acknowledgement by relay and number alone. The census counted
places only for streams that can shrink. The random stories almost never reach the planted bug.

**Fix.** An acknowledgement belongs to the run that its relay last heard on that stream. Every stream has a count of places. The planted bug has a
scenario of its own, whose seeds are searched.

**What lost, and wrong guesses.** A new random story would have changed the scenario of every seed. The three tests that are looser than in 0.3.0 were
not restored.

**Test.** `LedgerRule.AnAcknowledgementOnAnEarlierRunsStreamIsOfThatRunsReport` and `Census.AStreamOfFixedSizeHasPlacesTooSoThatItCannotStarveUnseen`.
