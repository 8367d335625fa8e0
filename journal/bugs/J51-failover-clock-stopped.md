# The failover's clock stood still in a handoff

**Found by** a model that read the checker and the journal against the promises, as J51.

**How it showed.** The 2 s did not run during a handoff's outage.

**Cause.** An allowance that the promises do not give. See [J49](J49-checker-allowances.md) for the method.

**Fix.** They run on.

**What lost, and wrong guesses.** Starting them when a receiver first hears its sender, and not when it joins, failed seed 371 (5.1 s) and
`SwampedChannel` (4.0 s), so that allowance stays.

**What is left in the product.** A receiver that has heard one packet of video and no offer does not know the sender's key, so it cannot join, and no relay will seat it. No change to
the radio's messages can help if the link then stays dead. Only a join over cellular could, which the protocol lacks. `KnownBug.AReceiverThatHearsItsSenderTooBadlyToJoinHasNoRepairPath` shows it.

**A later attempt** repeated the radio's messages. That test's scene loses 85% of them, and these are the seeds of 60 in which some receiver had no path in time. The airtime is all but video,
as a share of the video, for six streams on a channel that each have a free seat.

| | seeds that fail | airtime |
| --- | --- | --- |
| as it is | 60 | 2.7% |
| an offer with every picture | 60 | 7.0% |
| four copies of a repeated welcome | 53 | 2.7% |
| both | 23 | 7.0% |

Neither ends it, and a worse link would undo the gain, so we kept neither.

**Test.** `FailoverRule.TheTimeRunsOnThroughAHandoff`.
