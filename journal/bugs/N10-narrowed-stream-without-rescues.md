# A narrowed stream has no rescues after a fault

**Found by** the fault search, in seed 883002013. It is N10, and is open.

**How it showed.** Four streams of 2 Mbps, with headers of 100 bytes, share a channel. Relays fail a dozen times in their first 5 s, and `no_rescues` breaks about 16 times in each seed of that scene.

**Cause.** It is the cap over the stream's life, and not the narrowing. After 4 s one stream had earned 56 kB, and had been billed 33, of which 23 were for its path. By the rules of credit its three viewers held about 12 more, and a failover's 3 are kept.
That leaves about one repair a second, and the faults took most of those.

**What we tried.**

| change | breaches in four seeds | rescues in each |
| --- | --- | --- |
| none | 64 | 197 |
| narrowing leaves 9 kB in each window in place of 4 | 64 | 204 |
| it leaves 25 kB, and twice the income for rescues | 64 | 215 |

We also let frames that were missed for want of a path count towards an overdue rescue. Six seeds then had 95 breaches, against 90. None of these was kept. Less credit would free the money, but a blind viewer's failover needs it.

**Test.** `KnownBugOfTheSearch.ANarrowedStreamHasNoRescuesAfterAFault` is expected to fail.
