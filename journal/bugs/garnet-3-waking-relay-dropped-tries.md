# A relay that woke among paused ones brought the path back after 2.2 s

**Found by** a model that tested from outside. It is garnet-3, which two fixes of this release caused together.

**How it showed.** All nine relays were paused, and one that was not the convoy's own went on. In 3 to 6 of 36 waits a slow stream's round trip came after over 2 s.

**Cause.** The waking relay holds its cars for 0.5 s while its peers are silent, and drops tries that have waited for 250 ms. The sender came back to each relay only after 1.8 s.

**Fix.** In the first 10 s of an outage it comes back after 1.4 s, while it has two sweeps' money to spare.

**Options that lost.** The same at any time, with or without the test of spare money, spent the budget of a stream whose uplinks were held for 22 s, and failed `ReleasedUplinks`.
Answering the old tries would spend bytes for which the stream has kept no room. A shorter hold would serve revoked cars whenever peers are slow.

**Test.** `Recovery.ASlowStreamFindsTheOneRelayThatWakesInTime`, which took 2,081 ms before, and the finder's script.

**Cost.** More bytes go to the search in an outage's first 10 s.

**Since replaced** by [one gap for every outage](hazel-2-waking-relay-after-a-long-outage.md), since the wait was still 2.2 s after a longer one.
