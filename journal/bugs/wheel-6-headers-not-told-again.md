# A new seat was not told its car's headers

**Found by** a model that tested from outside, as wheel-6.

**How it showed.** Cars with 48-byte headers came back to a relay, or it restarted. With 3% of downlinks lost, the bill was 0.27% to 0.41% short.

**Cause.** A car told a relay its headers only if its last session there had not been told. But a try can begin a new seat, which knows nothing.

**Fix.** Every try names headers that are not the plain ones, as every attach does.

**Cost.** A few bytes on such a car's tries.

**Test.** `Billing.ANewSeatAtARelayThatTheCarKnowsIsToldItsHeadersAgain`.
