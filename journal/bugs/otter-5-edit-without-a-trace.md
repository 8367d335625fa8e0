# An edit that left no trace makes the only folder an older one

**Found by** a model that tested from outside. It is otter-5, the rest of [garnet-2](garnet-2-signed-before-raised.md), and came with [the fix of marten-5](marten-5-older-folder-unseen.md). It is not fixed.

**How it shows.** A city file of 0.6.0 is edited under the relays' version. Release 0.6.0 signs it, or its stale signature is deleted. Every `apply` then exits 2, until one has `--overwrite`.

**Cause.** Nothing is left of the file that the relays have.

**Why no fix exists.** Take a backup from before a change of failure domains, and give it the same edit and the relays' version by hand. Its city file has the same bytes, since signatures are deterministic.
So have its `applied-*`, since no site's slip has a domain. That backup is marten-5, and to pass it undoes the domains with exit 0. The refusal costs one command, so it stays.

**Test.** `KnownBugOfLineage.AnEditThatLeftNoTraceOfTheRelaysFileIsFollowed`.
