# The ledger's store: a log inside SQLite, and sharing a core with repairs

**Decision.** A save appends to a log inside SQLite, and the ledger gives way to repairs on their shared core.

**Status.** It stands. [Live entries](live-entries.md) are now also kept in memory, and folded less often.

All figures are from `ledger_bench`, single runs on a 32-core AMD EPYC virtual machine that other work kept busy.

## Saving

Every live entry changes once a second. Keys are ordered by car, so that one car's month is quick to read, and so each live entry sits on a
page of its own: a 30-byte update rewrites 4,096 bytes. We expected that to hurt, and built a log table first: a save appends one record, and a shard's
records are folded into the table some seconds later. Saving straight into the table is much simpler, so we tried that too (4957514).

| 2 million entries | CPU, % of a core | written, MB/s | acknowledgement p99, ms |
| --- | --- | --- | --- |
| the city's rate, straight into the table | 27 | 45 | 23 |
| the city's rate, with the log | 19 | 4.4 | 20 |
| with 10 ms syncs, straight | 31 | 52 | 65 |
| with 10 ms syncs, log | 17 | 6.3 | 39 |
| 10,000 cars, straight | 56 | 364 | 96 |
| 10,000 cars, log | 25 | 15 | 23 |

The log stayed. Its price is that a query must read the log too, and a comparison with another home must fold the shard first.

We guessed that the remaining CPU went on syncing for every datagram, and spaced the syncs 5 ms apart. That saved about one point of nineteen. A profile showed 70% of the time in
the kernel, most of all in switching threads; the benchmark's own 2,000 wake-ups a second are part of that. SQLite's own code was 13%.

## A full day

A relay of a metro is a home of every shard, and is sent about 130,000 entries a second. Early in the day, 90 live entries share a page. Once each car has 120 earlier
ones, every live entry has a page to itself, and each fold rewrote the whole day. These are single runs of `ledger_store_bench` on an overloaded machine, so only the bytes are firm.

| written, MB/s, and sync at p99, ms | no earlier entries | 120 a car |
| --- | --- | --- |
| folded into the one table | 23.7, 42 | 169, 2,986 |
| folded into a table of recent entries, which settles a shard each half second | 27.2, 78 | 33.6, 70 |

Our first plan was to fold every two minutes and not every 5 s, which needs no new format. It would have looked as good in a benchmark of the store alone, and gained nothing
in a city: homes compare each shard twice in 10 s, and a comparison folds it. So the benchmark now makes those comparisons. Every query would also have read a log of 15 million rows.
Keeping live entries in memory and laying them over each listing would write least, but needs a second way to work out digests. Neither was built.

The digests cover both tables, so settling changes none of them, and other homes cannot tell. Small copies go among the recent entries too, because two homes that compare
live entries always differ by the last few milliseconds. The cost is format 6, which 0.5.0 must not open, since it would overlook the table. The next format must skip 7,
which is one bit from 6 and counts as damage. A relay of the city of 60 writes what it did, 3.7 against 3.9 MB/s.

## Sharing the core

A probe stands in for a repair, and its wait should stay under 1 ms at p99. In steady load it did. During queries and catch-up it was 3.9 ms, suspiciously close to a 4 ms tick of the scheduler.

| change | during catch-up, ms | during queries, ms |
| --- | --- | --- |
| store as `SCHED_BATCH`, queries at nice 10 | 3.9 | 3.9 |
| long time slices for both, store at nice 5 | 1.2 | 3.9 |
| store at nice 10, queries at nice 19 | 0.4 | 2.7 |
| both as `SCHED_IDLE` | 0.2 | 1.6 |
| both at nice 10, and the benchmark's client kept off the relays' cores | 0.2, 0.9 | 3.1, 2.5 |
| and a scan sleeps for a moment every thousand rows or so (31bab49) | 0.3, 0.3 | 0.6, 0.4 |

Priorities fixed catch-up, whose thread sleeps often anyway, but not queries. Blaming the benchmark's client was a wrong guess. Our reading is that a repair which fails to preempt
a scan on waking gets no second chance until the next tick, whatever the priorities; the pause gives it one. `SCHED_IDLE` was not kept, because a busy core would then starve the
store, and with it the acknowledgements. When other programs crowd the same cores, the probes wait 2 to 4 ms in every phase.

## Catching up

Comparing whole days by one digest would send today again after every restart, because today always differs. A cursor into each peer's changes would fetch everything three times
onto an empty disk, and means nothing once that peer's disk is rolled back. So keys form a tree (day, car, stream), and a home descends only where digests differ, one peer at a time.
A test holds it to that: an empty disk fetches each row once, a kept disk none, and a disk that lacks three rows fetches three.

Ten million entries took 25 s, and we thought the target of 60 s safe. With 10 ms syncs it took 87 s: the serving peer's reads wait behind its syncs, so the window of requests set the pace.
A window about three times as wide, and checkpoints a quarter as often, made it 41 s (380888c).

### Eighteen months

An empty relay once took 737 s for 9.1 GB, on a busy disk. The least that it can write is twice the file, once to SQLite's log and once in place. At the 100 MB/s that a busy disk
leaves, that is 190 s. The store's thread needs about 8 µs for each of 16 million rows, which is 130 s. The network needs far less than either.

We were writing seven times the file. About 190 days are fetched side by side, and each reply of two rows went to the store by itself, so every sync rewrote a few pages for each day.
These are single runs of `ledger_bench DIR --closed-days 250 --homes 3 --shards 3 --cars 476 --catch-up-only`, a file of 0.8 GB. Times on that machine varied by half from run to run, so
only the bytes are firm. They include the other two relays' steady writes.

| each row adds to the one above | written, GB | s |
| --- | --- | --- |
| before | 5.5 | 33 |
| a range's rows are gathered for 32 replies | 2.9 | 37 |
| the sweeper waits for a pause in the copying | 2.9 | 15 to 20 |
| SQLite does not count its memory (not kept) | 3.0 | 22 |
| gathered for 64 replies | 2.5 | 28 |
| **for 128, which is 256 rows** | 2.1 | 21 |

Each copied batch had made the sweeper start its shard again, and it may take half of the store's thread. Resting it alone did not help: the batches then got smaller, and a file of 1.4 GB
took 11 GB of writes in place of 8.

At full size, with both changes, 9.7 GB took 176 s and 30 GB of writes. That disk was quieter than the first, so the two times are not a fair pair. In proportion to a seventh of the shards, the old code would
have taken 215 s on it.

Tallies cost the steady load about 0.5 MB/s. Folding every 7 s and not every 5 did not win that back (4.4 MB/s against 4.2, two runs each), and was taken out again.

## Queries

Taking the larger copy of each entry seems to need every entry from three homes. But homes nearly always agree about the past, so one sends billed lines and two send digests, and entries travel only for
the car-days that differ.

One car with no dates first meant seeking in all 65,536 possible days, which we judged cheap enough. The simulator's audit asks just that, and it took 60% of the simulator's time. It now lists
the days that exist (f53c009).

A query of the whole fleet costs six relays about 0.55 s of processor time, and the command 0.35 s, even if the ledger is empty. Each of 256 shards is asked for its closed days,
its entries and its closed days again, at three homes: 2,304 HTTPS requests of about 0.25 ms. Nearly half of a relay's share is the kernel, and an eighth SQLite. Only a request
that covers many shards would mend that. We did not build one, since a real fleet's month takes 5 s and this is a small part of it.

One car's query spent about half its processor time in TLS handshakes, and made them one after another. Our machine's OpenSSL settings prefer P-384, which is slow; we left that choice to the host.
Since 2bd354c the homes are asked at the same time at every step. At 18 months' size (`ledger_bench DIR --closed-days 548 --homes 3 --seconds 2 --queries-only`) the median fell from
42 to 27 ms. The worst of 100 was 66 ms before and 75 after, so it follows the machine's load (30 to 44, on 32 cores) more than the code. That is one run of each. Most of the rest is decoding the log of recent
writes, which every question about entries reads whole.

## Damage

SQLite does not checksum its pages. Here one flipped bit would be worse than usual: merging takes the larger total, so a total that grew by accident would spread to all five homes and never
come back down. Each entry therefore has a four-byte check, tested on every read.
