# `expiring` forgot void cars during the next rotation

**Found by** a model that tested from outside, as a lead, here called seal-12.

**How it showed.** A car that had missed one rotation of the fleet's key was said to need only a drive while the next was under way. It needed the
file.

**Cause.** The list kept one date for the last credential of an earlier key, and the next rotation overwrote it.

**Fix.** `rotate fleet --finish` keeps that date in a column of its own.

**What lost, and wrong guesses.** The relays could note who signed a car's credential, but their entry has no room, and relays of 0.4.0 merge it by
taking the larger number.

**Cost.** One more column in a rotated fleet's list.

**Test.** `Procedures.ACarThatMissedOneRotationIsStillCalledVoidDuringTheNext`, seen to fail without the fix.
