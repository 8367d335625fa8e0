# Recovering without a site, when that may lose entries

**Decision.** A recovery that may lose entries is recorded in the ledger itself, so that later answers say so.

**Status.** In part. Lost disks are now counted from [one record](bugs/ledger-2-one-record.md), and a bill in doubt [exits 1](bugs/J1-doubtful-bills.md).

**Problem.** In a city of five, one disk was wiped and two sound relays were off. `status` advised `recover --without 1,2`, and a sure
total of 128,611 became a sure 49,739. Recovery compared only the sites written off with the cover of two, and forgot that the
empty disk was a third. A script on real relays showed it.

## Counting lost disks

A hello already said whether a disk was new. That was not enough: a relay that began empty and was restarted before it caught up
had a file that was no longer new. So the disk now remembers that it has never caught up.

We first cleared that mark with the membership check, every 500 ms. Four existing tests then failed, because they kill a new city
within that time, and every disk looked lost. The mark is now cleared in the tick in which the relay catches up.

A disk that was put back to an older copy cannot be seen, so the advice states that condition. A new city with a relay that has
never started cannot be told from one that lost all other disks, and needs `--accept-loss` too. We took that over a guess.

## Where an accepted loss is recorded

| option | verdict |
| --- | --- |
| the command writes a row once the relays have caught up (not built) | there are sure, low answers with no warning in between, and for ever if the command is killed |
| a flag in each relay's membership, passed on in answers (not built) | it needs its own gossip, and is missing from backups and archives |
| **each home writes a row in the shard before it counts as caught up** | chosen: copying, write-back, backup and restore come with being a row |

The command decides for the whole city whether the cover is passed, and then every relay records it. If each relay decided alone,
the empty one could catch up first, and the others would then see a loss within the cover. A bill reads the losses after its lines,
because the row is on a disk before that disk answers. The exit code stays 0, since 1 for ever would stop the closing timer.

Once the ledger billed late entries by their tallies, returning disks needed no code of their own. On real relays a day was closed at
0 bytes, the two disks came back, and the whole difference appeared as adjustments.

## When the lost homes all come back

A review found that three empty disks of five gave a sure, low bill with no warning, because the cover was checked only when a site was
absent. A model test showed it: an entry on sites 0 to 2 alone was gone, and no answer named a loss.

A new city has empty disks too, and so has one whose relays died as it started. The difference is that a relay which has caught up knew an
earlier life of a site whose file is now blank. Its hello says so, in spare bits, and the blank file is then marked as a replacement until it
has caught up. The mark goes to disk with a write that is made anyway. A restore clears it.

| option | verdict |
| --- | --- |
| wait for `recover --accept-loss` (not built) | no site is missing, so there is nothing to wait for but a backup, and nothing would be acknowledged meanwhile |
| every relay stores which sites have ever caught up (not built) | it is exact during a change of sites too, but adds writes to every city's first seconds |
| **a replacement that merged from too many unfilled files writes the loss rows** | chosen: every majority has such a home, and runs within the cover keep their messages and writes |

A source counts as it was when the pull began. If it were judged at the end, the first home to catch up would hide the loss from the other
two. The rows have no date, since a replica has no wall clock. The price of going on is that a warning stays even after a later restore.

**A wrong guess.** The model test for an accepted loss hung, and we blamed 256 syncs in a row. The cause was older: a write-off names
the site's newest known life, and an empty relay learns those lives only while it pulls. The command has always repeated its
write-off for that reason, and the test now does so too.
