# A closed day is a file

**Decision.** A day's file is only the form in which a store keeps the rows of one statement. The store still gives those rows, and their digests, to whoever scans or lists it.
So replication, moves, write-back, rivals and restores are unchanged, and the file is a short cut for each of them. A bill reads it from one home, and the ballot's manifest proves it whole.

[The first design](day-files-first-design.md) has the problem, the file's trial, and the verdict and erasure, which are not built.

## Why not the first design

There, a file was a new kind of thing with eight rules of its own: who must hold a draft, when a home may answer, and how a lost disk is counted. Catching up, moves, backups and the conversion each had to learn them
before the first file could be written, and any slip would have lost a closed day. Its shelves were begun (080278d3), and dropped once it was clear that rows already have all those rules.

| rule of the first design | now |
| --- | --- |
| 3: a majority syncs the file before its ballot is accepted | a `put` is a write like any other |
| 5 and 6: when entries and drafts may go | the sweeper, unchanged. It drops a draft's file with its first row |
| 7: a home counts as lost until it has every file | `Puller` compares the packed sections as ever. Fetching files first only leaves it nothing to do |
| 8: a home that lacks a file says so | its answer names the files that it summed, and the rest are read as rows from a majority |
| the conversion: a second ledger, two renames, an agreement on each hash, and supplements | each home packs what it has, by itself |

**The price** is that little was deleted. Manifests, the sweeper and the reader of rows all stay, since they are the proof and the way back. And erasure is further off, since erasing a car would change digests that homes compare.

## The rules

1. **A row is in the table or in a file, and never in both.** Digests are exclusive-ors, so two copies would cancel, and the home would look like one that lacks the row. A merge leaves out what a file has.
2. **Files merge as rows do.** A new file of a statement takes the place of the old, and what only the old one had goes into the table. So a part of a statement, or the entries that an old archive brings back, need no case of their own.
3. **`ledger.db` names its files.** A file is synced before the commit that names it and drops its rows, and is deleted only after the commit that no longer does. A crash can leave only a file too many, which is taken in at the next start.
   Without that table a deleted file would go unseen, and its home would go on voting. Listing a shard would also have to open 548 files.
4. **A damaged or missing file stays named, and fails only what reads it,** until a copy has come from any other home. [History at 0.8.0](history-at-0.8.0.md#a-bad-file) has the two rules that came before this one.
5. **One home's lines are believed only for a file that the closer's manifest fits,** by weight, and by hash where it has one. A manifest that a restore made is not enough, since it says only what that backup had.

The fleet's mark is outside the hash, so that `--of-this-fleet` leaves the ballots true. The first design's salt is left out with erasure.

## The conversion

A thread of each store packs any decided statement that it holds whole as rows, newest first in each shard. That is the conversion of every format, and also of a restore, and of rows that came by datagram. Nothing waits for it.
It stops before the disk is full, since the rows' pages stay in `ledger.db`. A start that finds that file four fifths free writes it anew. Doing so at once would have stalled all homes of a shard together.

The tests convert the released folders of formats 2 to 8 with the power cut again and again, and compare the bill after each cut. Format 1 has no closed days, and `test_day_files.py` runs format 8 on real relays.
**The faulty disk takes back only SQLite's writes,** so the order of a day file's own syncs is by reading, and was not tested by a cut.

## Figures

`bench/ledger/months.py` ran real relays that are 40 to 80 ms apart, on a quiet machine of 32 cores: fabad1ac and 14300a85 in turn, three times each. These are medians, and the worst runs took up to 18% more CPU.
CPU time is that of the command and of all relays, their idling included. Cars had 1.5 streams a day, so the legs are small; no such bill reads them. Each fleet began as rows, and every bill had the same bytes before and after.

| 31 days | | before: s, CPU-s, MB | after | DuckDB 1.5.1: CPU-s, MB |
| --- | --- | --- | --- | --- |
| 40,000 cars, 30 relays | by car | 5.9, 19.1, 276 | 4.1, 10.4, 121 | 0.18, 88 |
| | by site | 10.8, 27.1, 545 | 2.4, 6.8, 91 | 0.10, 79 |
| | one car | 1.3, 2.4, 48 | 1.1, 2.2, 46 | 0.05, 55 |
| 400,000 cars, 30 relays | by car | not run | 5.0, **14.5**, **410** | 1.5, 376 |
| | by site | not run | 2.4, 7.1, 91 | 0.7, 305 |
| | one car | not run | 1.1, 2.2, **47** | 0.04, 56 |
| one shard of 4 million, 5 relays | by car | 6.1, 10.1, 419 | 4.4, 5.5, 100 | 0.08, 68 |
| | by site | 23.9, 18.6, 436 | 2.4, 4.4, 87 | 0.06, 64 |
| | one car | 2.5, 3.1, 154 | 1.3, 1.4, **43** | 0.03, 55 |

**By car misses its limits** of 10 CPU-s and 300 MB, and one car's month misses 30 MB. Ten times the cars cost 1.4 and 1.04 times as much, so what is left is mostly the cost of any bill: about 7 CPU-s for thousands of questions
and 256 threads, and 45 MB for one car. The 360,000 more cars add 4 CPU-s by car, where DuckDB adds 1.3. A bill by car, day and site took 3.3 GB. That memory was [traced later](history-at-0.8.0.md#the-memory-of-a-bill).

Converting the 400,000 cars' month took 112 s and 1,071 CPU-s on the 30 relays, in at most 76 MB each. That was run once, beside other work, and includes their first catching up.

## Old ballots

After 548 days the files were no longer the cost. A bill reads each shard's ballots about six times, each from three homes, and the hash had doubled their size.
Now one home gives them and the others a digest from their table. A command that knows ballots of that digest asks only for digests, and its copies share them. Anything else is read as before, for one more round trip.

With 548 days of an almost empty fleet on three relays, one bill of every shard went from 5.8 to 2.5 CPU-s, and from 425 to 184 MB. Each was run once, on four busy cores, and the later build also keeps `stamps-seen` in denser sets.

## What lost

- **A draft and a wait of its own** (5246a868). Two of us built the short fence at the same time. This one read plain rows from one home, and made a fleet's bill wait for the whole close. The other shares its reader with backups, and stayed.
- **Files inside SQLite, as blobs.** Crashes and rollbacks would have needed no thought. But each file would be written twice on the thread that acknowledges entries, and one bad sector would still cost the whole ledger. It was not built.
- **Keeping each car's digest in the tables.** Listing would have needed no change, but it is 50 bytes for each car and day, which a backup of open days would carry for all of history.

## Wrong guesses

- That a bad file could wait until the other relays are sound, as a damaged `ledger.db` does. A tester deleted a different file on each relay, and all waited for each other, in every shard.
  Giving the file up at once (a07399b4, with a test on real relays) healed them in one run, but in the next all three recorded a loss past the cover. Both treated a bad file as a lost disk, which [it need not be](history-at-0.8.0.md#a-bad-file).
- That homes must agree on a converted day's hash. The manifest's weight already says what is whole, and packing is repeatable.
- That a car with late entries in a statement has its legs. The first check of wholeness took one for the other, and a test that drops each row in turn found it.
- That one checkpoint after `VACUUM` shrinks the file. Any reader holds it up, and the packing thread is one at every start.
