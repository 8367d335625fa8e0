# `--overwrite` still dropped a site whose number was used again

**Found by** a model that tested from outside. It is ferret-2, the rest of marten-2.

**How it showed.** A backup from before a site's revocation gave the old site's table the new site's key, and so retired the live site, or moved it to a dead address.

**Cause.** The check saw a reuse only if the backup itself had retired and revoked the site.

**Fix.** It goes by the relays' revocations too. If they have revoked the backup's key for a site, and have a later one at another address, or one that serves cars where the backup's is retired, the folder is refused with the steps that mend it.

**Test.** `KeyCommands.ABackupFromBeforeASitesRevocationLacksTheNextOfItsNumber`, and both forms of the tester's script.

**Cost.** A site that was both moved and given new keys since the backup must be added again too.
