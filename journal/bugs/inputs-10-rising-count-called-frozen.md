# After one jump forward, a rising count was called frozen

**Found by** a model that tested from outside. It is inputs-10.

**How it showed.** A first buffer had the count 0, and the true ones followed from 5,001. No picture was shown.

**Cause.** The jump was remembered as nearly a whole wrap backward, within which every later count lay.

**Fix.** [The count's rule](../sensor-counts.md) was replaced. Only counts that have been given can be gone back to.

**Test.** `SensorCounter.ACountThatJumpsToWhereNoneHasBeenIsBelievedOnceItGoesOn`, which failed before the fix. The finder's case and its control hold.

**Cost.** The jump's own picture is withheld. Once a count has been round its whole range, a jump cannot be told from a replay, and is still withheld until it comes round.
