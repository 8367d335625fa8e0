# A relay that woke served a revoked key

**Found by** a model that tested from outside. It is suspects-18.

**How it showed.** It answered most revoked keys that were waiting for it.

**Cause.** It asked its peers only at its next visit.

**Fix.** `Vigil` notices a pause of 60 ms, and the next operator's request waits until the peers have been asked. A first version went by one second, and the test's pauses were shorter. After a second's pause the relay also visits peers at once. Cars do not wait, so a revoked one is served until an answer has come.

**Test.** `test_a_relay_that_wakes_asks_its_peers_before_it_admits_an_operator`, which was an expected failure.

**Cost.** One thread. After a pause, operators wait up to 1.5 s for silent peers. With 0.5 s, the test failed once on saturated cores, probably because the peers were slower than that.
