# Revoking a retired site scattered its convoy

**Found by** a model that tested from outside. It is sable-7.

**How it showed.** Cars with `site = 0` went to three different sites.

**Cause.** `revoke` erased the retired site from the city file, and its position with it.

**Fix.** It stays in the file. The ledger's layout leaves revoked sites out, as the file did.

**Test.** `KeyCommands.TheCarsOfARetiredSiteStayTogetherOnceItIsRevoked`.

**Cost.** The file grows by one table for each retired site. `apply` and `status` still try its address, and wait up to 3 s if that is silent.

`test_two_of_three_sites_are_retired_at_once` demanded that just one of two revoked sites stays in the file, and failed in CI. It now demands both. That one still counts for the ledger is now the layout's rule.
