# A relay that woke served a revoked key

**Found by** a model that tested from outside. It is suspects-18.

**How it showed.** It answered most revoked keys that were waiting for it.

**Cause.** It asked its peers only at its next visit.

**Fix.** `Vigil` notices a pause of 60 ms, and the next operator's request waits until the peers have been asked. A first version went by one second, and the test's pauses were shorter. After a second's pause the relay also visits peers at once.

Cars waited for nothing at first, so a revoked one was served until an answer came. Now `Pauses` counts each second or more in which no thread of the process has looked at the clock, and each thread that
serves cars leaves its sockets unread until the peers have been asked. The gate opens by the same queue that brings their records, so it cannot overtake them. Workers look at the clock too, so an overloaded relay
that starves one thread shuts nothing. A shorter pause needs no gate, since `apply` waits 3 s for the relay itself.

**Test.** `test_a_relay_that_wakes_asks_its_peers_before_it_admits_an_operator`, which was an expected failure, and `test_a_relay_that_wakes_holds_its_cars_while_it_asks_silent_peers`, with and without workers.

**Cost.** Two threads. After a second's pause, cars wait up to 0.5 s for silent peers, and so does the ledger of a relay without workers. Operators wait up to 1.5 s for silent peers. With 0.5 s, the test failed once on saturated cores, probably because the peers were slower than that.
