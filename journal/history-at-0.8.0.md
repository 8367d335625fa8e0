# History at 0.8.0

Closed days are [files](day-files.md), which [move in bulk](moving-history.md). This entry has where each limit stands, and the last four faults that were traced. **Erasure, retention and the verdict in the file are not built.**

## The limits

They are for 400,000 cars with 548 days on 30 far relays. No run had all of that at once, and the two entries above say how each figure was measured.

| | limit | at 0.8.0 | |
| --- | --- | --- | --- |
| an emptied site votes after | 2 minutes | 15 s for 14 shards, in one run; 47 s calculated for a relay's 43 | met, by calculation |
| a new site votes after | 2 minutes | only once each shard's files have come | **missed** |
| history comes at | 80% of one connection | 111% with 32 MB in a shard, and 18 to 57% with 4 MB or less | met where there is much of it |
| the daily backup moves, from the relays | 1.5 times what is new | 1.19 to 1.42 | met |
| and the folder, which is uploaded, grows by | 1.5 | 4.0 to 5.5 | **missed** |
| closing a day | 60 s | 31 s for 6 shards, on four busy cores; all 256 were never run | **not shown**, and probably missed |
| bills meanwhile | sure | sure, but one of the whole fleet that has that day **waits for the close to end** | met in the letter only |
| a month by site | 10 CPU-s, 300 MB | 7.1 CPU-s, 91 MB | met |
| a month by car | 10 CPU-s, 300 MB | 14.5 CPU-s on 30 relays; [146 to 156 MB](#the-memory-of-a-bill) | **CPU missed** |
| one car's month | 30 MB | 43 to 47 MB at every size | **missed** |
| ten times the cars | 12 times the cost | 1.04 to 1.4 | met |

None of the misses is out of reach. Each is only not done.

- **A new site** gets a shard by a move, which copies everything before the new home has a vote. The old homes serve meanwhile, so nothing waits for it but the move.
- **The folder** holds the open days anew in each backup, as a ledger file that takes three times the room of packed legs. Packing them would give about 2.1 (calculated), which still misses, since a day then goes once open and once closed.
  Only a closed day that is stored as a patch to its open form would reach 1.5. Both change the stored format and every reader of backups, so neither was a small change.
- **The close** sends 5.5 GB over the operator's link (calculated), which takes 44 s at 1 Gbit/s. Homes would have to pack their own days.
- **A month by car** takes 3.3 to 3.8 CPU-s from one relay. On 30 it takes 14.5, where the month by site takes 7.1 and has almost no lines. So most of it is the thousands of questions that any bill asks of majorities, and the relays' idling.
- **One car's month** has the same memory at 40,000 cars as at four million. It is the command's own start and threads, and was not traced further.

## A bad file

A tester deleted a different file on each relay, and all 256 shards stopped. Three rules were tried.

| rule | what happened |
| --- | --- |
| The disk counts as damaged until enough others are sound, and then gives up that shard | Relays that each lacked a file waited for each other. |
| It gives up that shard at once (ff0e9999) | They healed, but one run in two recorded a loss past the cover. That was never traced. By reading, giving up began a new life of the whole disk, which for a moment claimed no shard. |
| **The file stays named, and only what reads it fails** | No standing changes, so there is nothing to wait for and no loss to record. |

`ledger.db` has each file's hash and digests, so the home still compares equal to the others, and its rows never pass for absent. A question that needs the bytes fails there, and goes to the next home. `Mender` asks each other home in turn for a copy.
The relay is not ready meanwhile, so that an operator sees it. The special case for statements without a manifest went, and so did the one for reads that keep failing.

**The option that lost** was to forget the file and let background repair bring it, which needs no `Mender`. A bill checks a statement's weight and then reads its rows, so a file that every home forgot between the two would give a sure, low bill. It was not built.
A bad *draft* is forgotten in just that way, since no other home need have it, no bill reads it, and it would otherwise fail that day's listings for good.

**What it costs.** A home that lacks a file still counts as sound, and other homes may catch up from it. They cannot finish without the file, though, since its digest is listed. So while no relay has a copy, an emptied home stays behind in that shard. That is by reading.

**The restore** had the same fault. It took a missing file for a damaged `ledger.db`, and salvaged that into a new one, which holds no shard. With `days` gone everywhere, every disk then looked lost, and the open days stayed in doubt. It now leaves
`ledger.db` alone and mends the files that its backup has. One restored relay is enough.

Two tests in `test_day_files.py` failed on the old code. The store's own tests use the new interface, and could not run on it. The tester's script, with power cuts, emptied disks, spoilt files and three disasters, now holds.

## A half-closed day

To keep bills sure during a close, a day that only some shards had closed was let pass for 30 minutes. A test shows what that cost. A close reaches some shards, all disks are copied, cars drive, and all disks go back. A machine without stamps then got **a sure bill of 0 bytes**.
The half-closed day was the only sign, and 0.7.0 had heeded it.

| option | |
| --- | --- |
| Let it pass while the close is seen to advance, or its closer to live | A close that is run again after a loss advances too, so some bill that 0.7.0 refused would still be sure and low. |
| Unsure, as in 0.7.0 | It is true, but every bill and the console fail for the whole of each close. |
| **Wait while more shards close it, and then read again** | A bill is sure only if its own reading found no half-closed day, which is 0.7.0's rule. No clock has a say. |

The command and the console share that rule in `judge_bill`. `status` does not wait, and says that the day is being closed.

**What it costs.** Such a bill takes as long as the rest of the close, and is read twice. After a closer has died it takes 10 s to fail. Bills of one car, and of other days, do not wait for the whole close.
The sign is gone once somebody finishes the close, as it always was.

## The slow uplink

A close over 1 Mbit/s gave up again once it sent files. [Its own entry](bugs/specs-7-close-over-a-slow-uplink.md) has the cause.

## The memory of a bill

I suspected `kCarsGuessed`, and was wrong. Little was in use at any moment. But each of 256 threads had an arena of malloc's, which kept the largest slice that it had held. `sidelink ledger` now allows eight.

The bills are of 31 closed days, on real relays and four busy cores, with the two builds in turn. `MALLOC_ARENA_MAX=256` gave the earlier build the arenas of 32 cores. Each bill had the same bytes in both.

| | before, MB | after, MB | the command's CPU-s, before and after |
| --- | --- | --- | --- |
| 400,000 cars on one relay, by car | 480, 471, 477 | 155, 146, 156 | 1.4 to 1.8, and 1.3 to 1.4 |
| the same by car, day and site, run once | 3,300 in an earlier run on 30 relays | 441 | 56 after |
| 40,000 cars on three relays, by car, day and site, run once, with four arenas | 1,570 | 205 | 7.1 and 6.4 |

Four cores cannot show threads that wait for each other's arena. No test guards this, and the console is unchanged.

## Not built

**The verdict in the file.** [The first design](day-files-first-design.md#sure-or-not-once) has it. The head would say whether the day is sure, with the stamps that its closer found, and each machine would note the highest stamp that it raised while the day was open.
It needs a model first, with a close, two machines, two shards and a rollback in the middle of the close. It also needs a row for days that were converted, whose hashes are fixed. Until then, today's doubts and stamps decide, and their known issues stay.

**Erasure and retention.** [The first design](day-files-first-design.md#retention-and-erasure) has the orders, and `tests/model/erasure.pml` models them, but for files that stand apart from rows. As built, a file is a form of rows, so any pull, write-back or restore brings erased rows back,
and an erased file is fetched again as a bad one. It needs:

1. Orders as rows that only grow, and a filter by them at every way into a store, an archive and a backup.
2. A file whose hash and digests stay when a car's records go. The head must keep the erased rows' digests, and the index a salt, or a short day's places can be guessed.
3. Totals by car and by site that stand apart from the lines by car and site, which are the detail. The file has both, but a bill falls back on the lines.
4. A new kind of row for a late entry of an erased day, which can no longer be compared, and must be kept and listed.
5. Clearing SQLite's free pages, the log, the outboxes, damaged files, and the open days in old backups.
