# Stale peers hid the relay that knew

**Found by** a model that tested from outside. It is suspects-19.

**How it showed.** Among 44 sites, a starting relay often missed a revocation that one had been given as a file.

**Cause.** It asks 32 peers, and that one told nobody.

**Fix.** That of suspects-11, by which the peers are no longer stale. A start still stops at 32 answers.

**Test.** That of suspects-11.

**Cost.** That of suspects-11.
