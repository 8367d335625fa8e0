# The answer to a switch told of the old car's video

**Found by** a model that tested from outside. It is screens-17.

**How it showed.** 101 of 150 answers had `view_lost: false` for a car that does not exist.

**Cause.** The view learnt on its own thread that its watch had ended, after the status was read.

**Fix.** A view counts as lost from the call that ends its watch.

**Test.** `View.IsLostAsSoonAsItsWatchIsEnded`.

**Cost.** None.
