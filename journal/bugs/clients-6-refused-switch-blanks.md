# A refused switch stopped what the output showed

**Found by** a model that tested from outside. It is clients-6.

**How it showed.** The answer was 409, and the output had lost its car for good.

**Cause.** The old watch was ended before the new one was checked.

**Fix.** The check comes first. That particular switch now succeeds: see [clients-19](clients-19-ahead-blank-while-watched.md).

**Cost.** None.

**Test.** `Watches.test_the_car_ahead_may_also_be_watched_by_its_number`.
