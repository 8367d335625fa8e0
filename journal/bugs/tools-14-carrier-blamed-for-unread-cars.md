# `reconcile` blamed the carrier for cars that it could not read

**Found by** a model that tested from outside. It is tools-14.

**How it showed.** With three of seven relays down, three cars of an exact file were listed as `carrier bills more`.

**Cause.** The comparison got the partial bill, and not the shards that it lacked.

**Fix.** Those cars neither differ nor agree. The warning names them, and the exit code stays 1.

**Test.** `Reconcile.SaysNothingOfCarsWhoseShardsWereNotRead`.
