# `--overwrite` dropped sites that only keep the ledger

**Found by** a model that tested from outside. It is suspects-13.

**How it showed.** It exited 0, and the ledger stopped.

**Cause.** Such a site's slip looks like that of a site which has left.

**Fix.** A site that the folder lacks stops the command unless its relay is revoked.

**Test.** `NewSite` in `test_apply.py`, with a retired site, whose slip is the same.

**Cost.** A retired site that the backup lacks must be revoked first.
