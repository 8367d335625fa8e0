# `--none-put-back` kept an accepted loss from relays of 0.6.0

**Found by** a model that tested from outside. It is gannet-5, which was never released.

**How it showed.** With both flags, `recover` exited 1 with "its city file has no site 65535".

**Cause.** The word travels as a site, which those relays refuse, and it stayed in the order that accepted the loss.

**Fix.** That order leaves it out. Later relays have had the word by then, and keep it.

**Test.** `test_recover_beside_earlier.py`, with relays of 0.6.0.

**Cost.** None.
