# A car that never reached a relay stopped counting frames

**Found by** a model that read the journal and the manual for what they left open. It is J6.

**How it showed.** After about 4,000 streams, `ledger --video` was low for just the worst cars.

**Cause.** The limit that keeps the state file small dropped the counts of further streams.

**Fix.** They are counted together, under one stream for each day and site, so the figures by car, site and day are whole.

**Cost.** Those streams cannot be told apart.

**Test.** `Usage.ACarThatNeverReachesARelayCountsEveryFrameInABoundedState`.
