# All relays restarted, and a blind receiver and its sender missed each other

**Found by** a model, with the fault search, in seed 61031131. It is part of K8, and of the kind of [J37](J37-blind-receiver-without-credit.md).

**How it showed.** When all relays came back during a blackout, a path took 2.1 to 2.7 s. We traced scenarios of our own with those faults.

**Cause.** The receiver spent two thirds of its credit in under 2.5 s, and then tried only the relay that it had last used. The sender moved to whichever relay answered first, and shunned
that last one, so it looked there after all the others.

**Fix.** After a silence of over a second, a sender with a blind receiver tries its old relay again before it moves, and does not shun it. After its second pass, the receiver comes back to
each relay every 1,250 ms, where it came back after 400 ms at first. That replaces the later stretching of its last tries. Of 200 drawn outages of all relays in a blackout, 44 still fail, against 56.

**What is left** is J37. In most of those the last relay stays out. In the others a young stream of 0.5 or 0.6 Mbps had lent three receivers too little. A receiver must try each of nine relays
about every 1.5 s, which takes over 4 kB for a lease of 12 s, and it holds 2 kB. Lending more needs a new field in the notice, or the receiver would spend it on requests. We did not build that.

**Cost.** A blind receiver may find a relay that heals in the search's first seconds up to 850 ms later.

**Test.** `Recovery.ABlindReceiverMeetsItsSenderAgainWheneverAllRelaysRestart`, which took about 1.6 s before, and must now take under 1.5.
