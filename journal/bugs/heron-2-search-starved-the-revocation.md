# The search for a revoked viewer starved the question about it

**Found by** a model that tested from outside. It is heron-2.

**How it showed.** Near the least rate, with seven or more relays in reach, a revoked viewer kept the picture.

**Cause.** A question had to leave a failover's bytes, and the search spent each byte as it was earned.

**Fix.** A question that has been short of money for 2 s keeps nothing back, and new tries wait for it.

**Test.** `News.TheSearchForARevokedViewerDoesNotStarveTheQuestion`.

**Cost.** A search that has outlasted a failover's time pauses while questions are paid for.
