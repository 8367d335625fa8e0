# A new fleet waits for a site that was retired before it ran

**Found by** a model that tested from outside. It is ferret-3, and is open.

**How it showed.** `site set` dropped a site before any relay had run. The ledger began only after `--accept-loss`.

**Why it has no fix.** A fleet that retired a site and then lost every other disk has the same city file and the same empty relays, and must not begin a sure ledger.
The operator's folder cannot tell the two apart either, since a ledger that nobody has read leaves nothing there.

**What changed.** The manual said to leave the site out of the file. It now says how, and not to retire it.

**Test.** `KnownBugOfNewFleets.OneBeginsThoughASiteWasRetiredBeforeItEverRan`.
