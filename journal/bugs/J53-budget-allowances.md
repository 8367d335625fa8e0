# The checker ended a stream for a silent viewer

**Found by** a model that read the checker and the journal against the promises, as J53.

**How it showed.** A viewer that was out of touch for 14 s had "left", and repairs below the floor passed unless the whole last 10 s were below it.

**Cause.** An allowance that the promises do not give. See [J49](J49-checker-allowances.md) for the method.

**Fix.** A viewer leaves only by saying so, and 2 s below the floor end repairs. The product now breaks `window` in a 25 s blackout of the radio: its
sender stops after 14 s, and 238 bytes follow in a window with no video. That is marked as expected to fail.

**What lost, and wrong guesses.** One batch of late repairs for each stall is what the promise gives, so it stays.

**Test.** `BudgetRule.AReceiverThatIsLongOutOfTouchHasNotLeft` and `.TwoSecondsBelowTheFloorEndRepairsThoughTheWindowIsStillAboveIt`.
