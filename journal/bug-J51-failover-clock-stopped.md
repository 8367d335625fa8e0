# The failover's clock stood still in a handoff

**Found by** a model that read the checker and the journal against the promises, as J51.

**How it showed.** The 2 s did not run during a handoff's outage.

**Cause.** An allowance that the promises do not give. See [J49](bug-J49-checker-allowances.md) for the method.

**Fix.** They run on.

**What lost, and wrong guesses.** Starting them when a receiver first hears its sender, and not when it joins, failed seed 371 (5.1 s) and
`SwampedChannel` (4.0 s), so that allowance stays.

**What is left in the product.** A receiver that has heard one packet of video and no offer does not know the sender's key, so it cannot join, and no relay will seat it. No change to
the radio's messages can help if the link then stays dead. Only a join over cellular could, which the protocol lacks. `KnownBug.AReceiverThatHearsItsSenderTooBadlyToJoinHasNoRepairPath` shows it.

**Test.** `FailoverRule.TheTimeRunsOnThroughAHandoff`.
