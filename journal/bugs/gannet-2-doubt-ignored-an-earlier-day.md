# `doubt` ignored the true day of a loss once a later one was named

**Found by** a model that tested from outside. It is gannet-2.

**How it showed.** After an unseen rollback on day 0, the operator named day 4 and then day 0. The second command exited 0 and recorded nothing, and day 0 stayed sure with 3,682 of 39,361 bytes.

**Cause.** A word counted as a repeat if any loss had that last day or a later one. But a later loss spares the days that were closed before it.

**Fix.** A word is a repeat only if a loss has just that last day, or if the ledger already doubts every closed day that the word would.

**Test.** `Stamps.AnEarlierWordDoubtsTheDaysThatALaterOneSpared`. The finder's script holds.
