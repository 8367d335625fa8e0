# Live entries are kept apart: in the store, in bills and in copies

**Decision.** A home keeps the entries that are still changing in memory, beside its log. When it is compared with another home, it gives those
entries themselves and a digest of the rest. Commands ask all homes at once, and a copy comes in replies of many datagrams. Taking the larger
total at a majority stays as it was, and so does the stored format.

**Status.** It stands, and the tables below the live entries are now [sorted runs](sorted-runs.md). [What is left](#what-is-left) is at the end.

## The problem

400,000 generated cars on 30 far relays lost no acknowledged byte, but the fleet's bill never came, and a lost metro did not heal until the cars had gone.
`bench/ledger/continent.py` (edddf6b9) shows the same on one machine: real relays and whole commands, behind a delay line of 40 to 80 ms.

All of those walls had one cause. Homes were compared by the digest of each car's day, and two homes never agree on a car that is in a stream.
So a bill read the whole day of every live car from three homes, ten cars for each round trip. A home that was catching up asked two more
questions about each live car, of each of three sources. The store wrote every live entry to its tables at each comparison, and each question read the whole log.

## Each change's own gain

These are single runs on four cores of a shared machine, with five relays in five metros. Two of them have 13,336 cars each, so each home has 40% of a large
fleet's load, and the ledger begins empty. The cores were full, so the times are those of a crowded machine. A figure is for each relay.

| | 0.7.0 | a281b39b: live rows, fuller datagrams | d20ae239: pieces, live legs, homes at once | 033f1e89: skimming, fewer steps |
| --- | ---: | ---: | ---: | ---: |
| sent to other relays, MB/s | 1.44 | 0.76 | 0.70 | 0.69 |
| written to disk, MB/s | 8.36 | 6.02 | 4.07 | 3.86 |
| cores: the ledger's thread; its store | 0.12; 0.13 | 0.08; 0.11 | 0.06; 0.08 | 0.06; 0.08 |
| writes repeated or shed a second | 90 | 0 | 0 | 0 |
| memory, MB | 125 | 80 | 91 | 93 |
| the fleet's bill at rest, s | 23.8 | 23.7 | 4.1 | 3.7 |
| the fleet's bill under load, s | over 40 | | 7.3 | 6.8, 7.5 |
| one car's bill under load, s | 6.8, 7.3 | | 1.9 | 1.7, 1.8 |
| `status` under load, s | 8.3 | | 1.7 | 2.1 |
| back after 10 s away, s | 33.4 | | 5.5 | 5.9 |
| one missing day of a shard of 400,000, idle, s | over 60 | | 2.3 | |

The third column has two commits. Copies and the disk changed only by 4c8614ab, and commands only by d20ae239. Skimming gains nothing on an empty ledger.
Keeping threads (c35e4a36) then took the idle fleet's bill from 3.4 and 3.6 s to 2.6 and 2.8, one car's from 1.3 and 1.4 s to 1.2 and 1.3, and `status` from 1.7 s to 1.4.

## At nearly a home's full load

Ten relays in five metros ran on 32 cores, nine of them with 13,336 cars, so each was a home of 60,000. Each car had a day of about 200 entries on disk. The old ledger (77d9fbc0) was run once,
and only under steady load. The new one (db290fda) was run three times. Each run was cut off after 160 s, before a lost site's healing was timed, and the third before its home was back.

| for each relay | before | after | the limit that we set |
| --- | ---: | ---: | ---: |
| sent to other relays, MB/s | 5.8 | 2.0 to 2.1 | 3 |
| written to disk, MB/s | 39.3 | **9.7 to 10.0** | 8 |
| cores: the ledger's thread; its store | 0.50; 0.61 | 0.16 to 0.20; 0.15 to 0.19 | 0.4 together |
| writes repeated or shed a second | 3,730 | 0 | 1% |
| memory, MB | 349 | 160 | |
| one car's bill; `status`, s | | 1.1 to 1.3; 1.3 to 1.5 | 1.5 |
| the fleet's bill under load, and at rest, s | | **12.1 to 14.5**, and 6.4 to 8.0 | 10 |
| back after 10 s away, s | | **5.0 and 5.8** | 3 |

The bold figures miss. None was profiled at this size. We suspect settling, which rewrites a page for each live car, and the bill's one request at a time to each relay.

One more run on the four shared cores had six relays, 26,672 cars with their days, and 0.1% loss. A home was back in 2.8 s, a lost site's shards voted again 35 s after healing began, and every car was billed to the byte.
But receipts took 4.4 s at p99, and 0.95% of repairs were lost over the whole run, against 0.01% in a run with no move and no loss. We do not know how much of that the full cores caused.

With four million lines in `credentials.csv`, a command's start took 4.8 and 6.5 CPU-seconds in 1.5 GB. It now takes 0.4 and 0.2 in 19 MB.

## Saving

- **The store** merges each saved row into a hash table, and folds a shard every 20 s in place of every 5. Queries read that table, and no longer decode the log.
- **Debian's SQLite zeroes every page that it frees,** so the log was written once more than we knew. That is now off while the log is dropped, and only then.
- **A round has 1,024 entries** in place of 128. With 30 sites, 128 entries made 21 rows for each peer, and each datagram got a vote of about 400 bytes, mostly incarnations. One vote now covers all of a peer's
  writes in one sync. A row in a write leaves out what its car and its neighbours imply.
- **A write is repeated after the time that votes have lately taken,** and not after a fixed 200 ms. With syncs of 300 ms, every write used to be sent twice.
- **A busy shard is compared in the background every minute,** since each comparison folds it at two homes.

Three options were weighed on paper, and not built:

| option | why not |
| --- | --- |
| One block a second for each peer | A busy relay already hands a count over only once a second. Another second would break the promise of the last second. |
| A log file of our own | It would halve the log's writes, but every rule about rolled-back, copied and damaged files is about one SQLite file. |
| Short names for keys, agreed with each peer | A row would take about 9 bytes in place of 24. But a home would need state for each peer that survives loss and restarts. |

## Bills

A home names the legs that changed in the last 4 s. Homes need not agree on those, since a leg may begin or come to rest between two answers. A home that gives
no rows of a leg has either none or all of them, and the client tries both against the digests. That is sound whatever the homes call live:
equal digests show equal sets of rows, and anything else is read whole, as before. `LiveLegs.WhateverHomesCallLive…` draws 2,000 such cases.
For each row the rule is still to read a majority and write back, so `tests/model/homes.pml` describes it unchanged.

The two homes that give no lines take their digests from the table `car_digests`, and read only the live legs.

A bill asks about 20 questions for each shard. They went to three homes in turn, in four waves of 64 shards. They now go to all at once, and those that do
not depend on each other go side by side. Two shortcuts lost:

- **Sending dependent questions in one request.** Each home would answer them in order, but the rules need an order across homes. A closer could then miss a row that a bill has shown.
- **Letting the network client ask the next homes early, with no threads.** It would bypass the checks that wrap each question, such as the one that keeps a stamp from a home that was not read.

Starting a thread for each question took 2 s of the kernel's time in one bill, so threads are kept. At first they ended after 2 s of rest, and
`ledger doubt` once died of a double free. We take that for their ending while OpenSSL cleaned up at exit, but did not reproduce it. They now never end.

## Copies

A reply has up to 64 pieces, each true by itself, so a loss costs only what follows it. A day that does not fit in 8 pieces goes on in runs of 16 cars, side by side.
A list of cars brings their live rows. A TCP connection would have needed no window of ours, but it would not run in the simulator or in the ledger's models.

The window's first version grew with every reply. Hundreds of tiny ones about empty shards opened it wide, and the first large day then queued for 384 ms on a link of
20 Mbit/s. Its least size of 96 pieces also kept 46 ms queued on such a link. It now changes only with replies of several pieces, and goes down to 24.
Even then, a queue made requests time out and be answered twice, which kept it long. A request now waits while replies to earlier ones still come.

## What the change of timing uncovered

Fewer datagrams changed the random numbers of every seeded test, and two tests had passed by luck. An empty disk's first incarnation sorts before or after the lost one's at random.

- A retired founder that lost its disk said that it was ready before any peer had told it of a seal. That is mended (3c2588d5).
- A loss that a lone empty relay accepted stays in doubt if its incarnation sorts first. 0.7.0 failed that test with five of six other seeds. The test now forces each order, and the
  bad one is a known issue.

## What is left

- **Real cars begin new entries at every handoff,** and generated ones do not. With whole days in the file, each fold and each settling then rewrites a page for each car. By calculation that is 15 MB/s for
  a home of 66,000 cars. Only sorted runs that are merged later would avoid it.
- **A reader's key writes back through vouchers,** 256 rows for each round trip, so its bill of a whole live fleet is still slow. It was not measured.
- **A command still passes over every line of `credentials.csv`,** though it keeps none of the cars'. A relay reads them all.
- One car's bill takes about 14 round trips, and reads this machine's stamps in every shard twice.
