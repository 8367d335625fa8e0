# After `renew`, forged handshakes delayed listed cars

**Found by** a model that tested from outside, as keys-10.

**How it showed.** A car that had not yet taken its renewal waited over 4.6 s for a path in 12 of 16 trials, under 200,000 damaged attaches a second.

**Cause.** The relay knew only the very credential that it had prepared. Any other queued with the strangers.

**Fix.** If the secret of a known or listed car sealed the attach, which a hash shows, it queues ahead of the strangers.

**What lost, and wrong guesses.** Checking its signature at once would put public-key work in the way of repairs when 10,000 such cars arrive
together.

**Cost.** One hash for each forged attach that names a known car.

**Test.** `Crowd.AListedCarThatHasNotTakenItsRenewalPassesAFloodOfForgeries`, seen to fail without the fix.
