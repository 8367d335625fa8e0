# After a slow spell, a receiver asked for nothing for 15 s

**Found by** a model that tested from outside. It is core-5.

**How it showed.** After 40 s with legs of 40 ms, no request came for 15.6 s.

**Cause.** Round trips under 100 ms entered a mean of 60 samples, and the receiver dropped every request that had less than half of it left.

**Fix.** The mean is forgotten after two samples that are far below it, and it no longer holds back a request on the direct link that has 10 ms left. The
sender's history of journeys had the same fault, and forgets its slow samples after two quick ones. [The
protocol](../../docs/development/protocol.md#the-repair-path) lists each estimate and when it lets go.

**What lost, and wrong guesses.** Letting every request with 4 ms left go drew more requests from a camera that had stopped, which
`Rhythm.ACameraThatStopsDrawsFewRequests` caught. Our first test passed on the old code, because its frames had no camera delay.

**Cost.** See [core-2](core-2-late-relay-was-kept.md), which measures the changes to the path together.

**Test.** `Recovery.ASlowSpellIsForgottenHoweverSlowItWasAndWhicheverCarHadIt` and `RoundTrip.SoIsOneThatWasTooQuickToBeTakenForASpike`.
