# `doubt` ignored a loss that only the operator knew of

**Found by** a model that tested from outside. It is tools-7.

**How it showed.** Every disk was lost with the operator's machine. On a new one, `doubt` exited 0, and the named day's bill was sure without two of four cars.

**Cause.** The command only dated losses that a relay or a stamp had shown.

**Fix.** If none is waiting, and none reaches that day already, it records one in every shard. Nothing has witnessed which days were closed before that loss, so it
goes by the operator's date, and spares the statements that were made before that day. It refuses if the loss of that day has been made up, and so does a reader's
key that has nothing to follow.

**Test.** `test_a_loss_that_only_the_operator_knows_of_is_recorded`.

**Cost.** `doubt` on a sound fleet now makes its open days lower bounds. So is a day that was closed on the named day itself. If the operator names a later day than
the true one, a day that was closed between the two is wrongly spared.
