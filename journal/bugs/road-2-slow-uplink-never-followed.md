# A receiver with a slow uplink never failed over

**Found by** a model that tested from outside. It is road-2.

**How it showed.** With an uplink of 45 ms and its relay cut off, it had no round trip in 20 s.

**Cause.** The sender called each rival once, just before the try came, and was back only after the relay had dropped it.

**Fix.** The quicker search of [core-2](core-2-late-relay-was-kept.md) returns in time. An audition also calls a second time, 240 ms later.

**Cost.** 170 bytes for each audition that fails.

**Test.** `Recovery.AReceiverWithASlowUplinkFollowsItsStream`. It was written after the quicker search, so we saw only the tester's script fail.
