# No site could be retired beside one that only keeps the ledger

**Found by** a model that tested from outside. It is quartz-1.

**How it showed.** `site retire` spoilt the city file, and after a first fix it refused.

**Cause.** A site without neighbours was given those of the retired one, also if it serves no cars.

**Fix.** Such a site gets none.

**Test.** `KeyCommands.ASiteIsRetiredBesideOneThatOnlyKeepsTheLedger`.

**Cost.** None.
