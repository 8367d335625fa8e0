# The checker hardly demanded rescues

**Found by** a model that read the checker and the journal against the promises, as J50.

**How it showed.** A receiver was owed a rescue only after 2 s and 20 more chances with no break in its path, and not once 75% of the cap was spent.

**Cause.** An allowance that the promises do not give. See [J49](J49-checker-allowances.md) for the method.

**Fix.** A receiver that never has a rescue in 20 chances, and a run that has none in 50, now fail. A break in the path no longer forgives earlier
chances. Rescues are owed until 85% of the cap is spent, in both checkers.

**What lost, and wrong guesses.** We did not try a limit above 85%, or harder chances.

**Test.** `FailoverRule.AReceiverWithTwentyEasyChancesIsOwedARescueAndSoAreAllWithFifty` and the two tests after it.
