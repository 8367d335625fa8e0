# A new site took the number of a retired one that still had its shards

**Found by** a model that tested from outside. It is shards-4.

**How it showed.** After `site retire 0` and `site add 0`, `status` exited 0 at once, and the bill had 7,565 of 45,808 bytes.

**Cause.** The new site took the retired one's place in the city file, so nobody asked the old relay any more.

**Fix.** `site add` and `site set` refuse a retired number until its key is revoked, which is the last step of retiring. `site set` may take the site back at its own address. It also gave a revoked site its void key again, and now makes a new one.

**Test.** `SiteCommands.*`.

**Cost.** A machine that replaces a running one needs another number.
