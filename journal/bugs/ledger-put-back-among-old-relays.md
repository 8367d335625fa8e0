# An upgraded relay that went back did not catch up from relays of 0.5.0

**Found by** a model, with the soak of the operator's tools, on seed 670001. Release 0.6.0 has it.

**How it showed.** A fleet of 0.5.0 grew from four sites to five. One relay was upgraded, and its disk was put back to before the growth. It was not ready after 90 s, each time that the seed was run.

**Cause.** Under 0.5.0 a change of sites gave the ledger another fingerprint. Our relay joins another ledger only if a peer says that it is founded, and then waits to be told its epochs. That release says neither.

**Fix.** If a peer of 0.5.0 holds the ledger that our city file gives, that ledger is founded, and its epochs are the file's. The usual rule decides whether it prevails.

**Test.** `OldRelays.AnUpgradedOneThatGoesBackToBeforeTheirChangeOfSitesCatchesUpFromThem` failed before.

**Cost.** A relay hands in the shards that have left it only once it hears no relay of 0.5.0, which could not read the order.
