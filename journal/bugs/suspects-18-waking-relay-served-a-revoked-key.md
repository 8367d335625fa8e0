# A relay that woke served a revoked key

**Found by** a model that tested from outside. It is suspects-18.

**How it showed.** It answered most revoked keys that were waiting for it.

**Cause.** It asked its peers only at its next visit.

**Fix.** `Vigil` notices a pause of a second, and asks as a start does. Operators' requests wait for that. Cars do not, so a revoked one is served until the answer has come.

**Test.** `test_a_relay_that_wakes_asks_its_peers_before_it_admits_an_operator`, which was an expected failure.

**Cost.** One thread. After a pause, operators wait up to 0.5 s for silent peers.
