# A source with no floor had a negative sum to lend

**Found by** a model that read the code of 0.4.0. It is part of K11.

**How it showed.** It never did, because its one caller bounded it.

**Cause.** `Budget::lendable()` took the bytes in flight off an income of nothing.

**Fix.** It stops at zero.

**Cost.** None.

**Test.** `Budget.HasNothingToLendWithoutAFloor`.
