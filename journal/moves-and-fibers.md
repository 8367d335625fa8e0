# One mover at a time, bills that wait for it, and fibers

**Decision.** A mover keeps the other homes from taking its move over. A command waits for a move in one place, for up to a minute. Its questions run on fibers.

**Status.** It stands. Pulling two sources side by side was built and taken out.

## Why healing was slow

The samples of [the third run of the whole fleet](whole-fleet.md) had the cause, and we had not looked. All the data had been fetched after 20 s of its 103. But the relays made **202 moves where 114 were needed**, and the runs before it 168 and 180.

The homes of a shard take turns of 3 s. A copy that took longer had a second mover beside the first. When the first sealed the shard, the second took the seal for that of a dead mover. It had been copying for over 3 s, so it gave the newcomers up at once.
It then decided an epoch with the old homes, the dead ones included, and all began again. A home that had done its part also heard no more orders, and took over from a mover that was only waiting for a slow disk.

Now a move that was begun on an open shard ends when another seals it. For the first 10 s of each step a mover also repeats its seal to the homes that have nothing to do. After that it stops, since a mover that reaches only a hung majority must not keep a better one away.

These are 30 replicas in virtual time, 20 to 80 ms apart, with a metro of three lost and no load. Times are to the next 2 s.

| each sync takes, ms | before: s, and moves | after |
| ---: | ---: | ---: |
| 5 | 6; 114 | 6; 114 |
| 200 | 12; 114 | 10; 114 |
| 400 | 20; 126 | 16; 114 |
| 600 | 38; 155 | 22; 114 |

That "after" (9db99793) has the pulls side by side too. Our wrong guesses were that stand-ins in the dead metro were awaited for 30 s each, and that the pace of healing bound it. The model shows neither: it takes 10 s with the default `heal_after_s`.

## Why bills gave up

The wait for a move lay in the connection to each site: 60 pauses of 50 ms for each site and shard, for the whole command, shared by every question about that shard. A seal of a second or two spent them, and then homes that had yet to hear of the next epoch were not waited for at all.
Now `ask_majority` asks again for as long as the homes that answer, and those that are between two epochs, make a majority. If they make none it fails at once, as before. The cost is that a shard which stays sealed holds a command up for a minute or two before it says so.
`status`, and one car's look at the other shards, can do without a shard, and wait only 3 s. We added that after one car's bill had taken 59 s on the cluster.
With five real relays 150 ms apart, 2 of 17 bills had failed during changes of sites, and 0 of 43 did afterwards.

## Threads

A bill has 256 shards, three steps of each and three homes under way at once, and each was a thread. With three relays, `ledger` had 1,469, one car's bill 521, `status` 515 and a backup 1,289.

| option | why not |
| --- | --- |
| cap the threads | The questions that wait at once are what fills a request. By our count a cap of 256 makes the wide steps three to nine times as many round trips. We did not build it. |
| coroutines, or questions about many shards | Every reader, closer and wrapper of `AskSite` would be rewritten. |
| Boost.Context and Boost.Fiber | Debian's 1.74 is built with a switch that neither sanitizer can follow, and it would be one more library to ship and to cross-compile. |

So `query/fibers.cpp` has the C library's contexts, on at most 16 threads, and at most 64 more wait in requests. A request that may take long has one more, which watches for signs of life. A relay still has a thread for each write of a request, but now does without if it can get none. That was the error behind the unsure bill.

Fibers are not pinned, since a close keeps one busy for long. So we looked at all that belongs to a thread, for anything that a wait could cross:

- The `thread_local`s of `wire/keys`, `wire/seal`, `wire/direct`, `base/quota` and `node/io/clock` are used within calls that never ask or wait. The one that is inline, in `give_way_now_and_then`, is used only where a store is read.
- `errno` is read straight after its call, in the spool and in backups' files. The function that writes a backup also waits, but never on a fiber.
- All of a request, with OpenSSL's queue of errors, is on one thread within `block_on`.
- No `catch` block waits. An `Aside` can wait while an exception unwinds, which is tested. That skews `std::uncaught_exceptions()`, which nothing calls.
- Three mutexes were held across questions, and are now `Turn`s. So is one `call_once`.

These are three alternating runs of `continent.py bills --sites 10 --idle-sites 1` on 32 idle cores, with 120,000 cars, in seconds and the command's CPU-s.

| | threads (d6963a1a) | fibers (6d1115c4) |
| --- | ---: | ---: |
| the fleet's bill at rest | 1.95 to 2.06; 2.5 to 3.0 | 1.91 to 1.95; 1.3 to 1.4 |
| the same under load | 2.72 to 3.10; 4.2 to 4.9 | 2.39 to 2.84; 2.3 to 2.6 |
| this month's | 4.54 to 4.68; 4.8 to 5.5 | 4.31 to 4.48; 3.8 to 3.9 |
| one car's | 0.92 to 0.94; 0.6 to 0.7 | 0.88 to 0.93; 0.4 to 0.5 |
| `status` | 1.15 to 1.16; 1.0 to 1.2 | 1.16 to 1.18; 0.7 to 0.8 |

Real bills, closes, backups and the console gave no report under either sanitizer.

## Pulls side by side (9db99793)

A home that was away pulled its second and third sources together. In the model that saved one round trip of eight. On the cluster such a home serves after 0.9 s and has all missing rows after 2.7 s, so nothing that speeds up the later pulls can meet 3 s.
It also moved the phase of a test, and showed a weakness: a shard counts as having many live rows only if its last comparison found a difference. We took it out sooner than change that rule late.

## The question for separate machines

Three runs of the whole fleet healed a metro in 30, 59 and 103 s, and bills failed meanwhile. The model shows one cause, and has no costs of CPU or of copying.
Does every shard now move once when 27 relays are under their full load, is that within 60 s, and does every bill come meanwhile? One machine of 32 cores cannot carry that load.
The smallest cluster that can is that of [the earlier runs](whole-fleet.md), for one short run with only the lost metro and one relay's absence.
[The ledger at 0.8.0](ledger-at-0.8.0.md) has the answer.
