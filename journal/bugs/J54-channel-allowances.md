# The checker believed a false "full" for 5 s

**Found by** a model that read the checker and the journal against the promises, as J54.

**How it showed.** It also gave an overfull channel 3 s to agree who yields, and counted places as if the cap were always 8%.

**Cause.** An allowance that the promises do not give. See [J49](J49-checker-allowances.md) for the method.

**Fix.** A channel counts as full for 2 s. The 3 s are now the 0.5 s by which the counts lag. The census takes the least rate from the same line as
the rule for thin streams.

**What lost, and wrong guesses.** With no lag at all, seed 393 was convicted at the first count after 35 s.

**Test.** `ChannelRule.AChannelIsNotFullTwoSecondsAfterItLastWas` and `Census.TheLeastRateFollowsTheCapAndTheHeaders`.
