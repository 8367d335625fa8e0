# Commands lost the ledger once many new sites were listed

**Found by** a model that tested from outside. It is epochs-9.

**How it showed.** A fleet of three ran `site set` for sixty. Bills then left out 196 of 256 shards.

**Cause.** A command tried only 16 other sites, in one order, with retired ones last. `close` also wanted the time from most of the listed sites.

**Fix.** It tries first where it has found other shards, and goes on for up to 20 s after those 16. `close` takes the time from the homes that it finds.

**Test.** `FindingHomes.ThreeAreFoundAmongHundredsOfSitesThatHaveYetToStart`, and `test_commands_go_by_the_homes_while_those_are_retired_and_no_new_site_runs`.
