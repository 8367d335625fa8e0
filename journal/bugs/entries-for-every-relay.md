# A viewer without repairs held entries for every relay in reach

**Found by** a model that reviewed a changed test. It came with asking the relays in turn.

**How it showed.** After two minutes among 12 relays it held 36 entries, against 10 among two.

**Cause.** Each question leaves counts for its relay, and a stream without repairs reported none until the car held 512.

**Fix.** It reports once it holds more than six, at the end of a question and from the same purse. Asking fewer relays was not tried, since the turns are what keeps a few stale ones from hiding a revocation.

**Test.** `Spares.AViewerOfASenderWithoutRepairsHoldsNoMoreAmongManyRelays`, which was an expected failure.

**Cost.** A report after every few questions, under the cap. A thin stream may spend only on questions, so its cars still hold up to 512.
