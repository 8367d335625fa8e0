# Answers to uplinks that were held up broke the cap

**Found by** a model that tested from outside (core-1).

**How it showed.** After a modem had held its uplinks for 20 s, a window reached 8.9%, and more after longer outages.

**Cause.** An answer was paid for when its question was sent, and billed when that arrived.

**Fix.** Every downlink that a message causes counts as lent, in the budget and in a receiver's credit, until that message or a later one is answered.
That alone cannot be enough: a car cannot tell held uplinks from lost ones, so after a long outage all its budget would be lent, and it could never
search again. So at most a quarter of a window is kept that way, and the relay bounds the other end. It answers four attaches in a row that come
faster than a car sends them, and only counts the rest. An uplink that leaves the car's own kernel over 100 ms late is paid for again. The case's
worst window is now 6.7%. One seed in 25 of the fault search holds a car's uplinks for 12 to 25 s.

**What lost, and wrong guesses.** Charging a late answer on its arrival comes too late for windows that are already full, and misses those that are
lost on the way down. Repeating one attach unchanged would never recover from a lost answer.

**Cost.** A search that has gone unanswered for over 10 s has up to a quarter less to spend. Relays of 0.4.0 answer every held attach, so with those
the cap holds only until that quarter is used: by our arithmetic, about 10 s at 0.5 Mbps and 80 s at 4.

**Test.** `HeldUplinks` in `tests/car/billing_test.cpp`, and `Crowd.AttachesThatWereHeldUpGetAFewAnswersAndAreAllCounted`.

The longer holds also showed [answers under the wrong day](checker-5-held-past-midnight.md).
