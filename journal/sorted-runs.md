# A shard's open day is a few sorted runs

**Decision.** Entries are stored in sorted runs of packed blocks, inside the same SQLite file. The log gives each key once, with a short name. A listing no longer folds its shard.
Taking the larger total at a majority stays as it was, so the models are unchanged.

**Status.** It stands. [What was left](#what-is-left) is at the end, and [the whole fleet's run](whole-fleet.md) takes that up.

## The problem

After [live entries](live-entries.md), a home of 60,000 cars wrote 10 MB/s, the fleet's bill took 12 to 15 s, and a home that had been away for 10 s was back in 5 s. That load was also too kind. Its cars
never began a new entry, where real ones do at each handoff and each new stream. `relay_load --handoff-s 7` now begins about 0.4 entries a second for each car, which is a little over the 0.33 of our model of a day.
A load has one relay, so its cars begin another stream there, where a real handoff keeps the stream and changes the site. The store then finds more new streams than it would in a fleet, which is its cheap case.

We suspected the settling of recent entries, which rewrites a page for each live car. By calculation the log was the larger part: 31 bytes for each of 110,000 rows a second, written to SQLite's log and then to the file, make 7 of the 10 MB/s.

## The options

These were worked out for a home of 66,000 cars with 22,000 new entries a second. Only the last was built.

| option | MB/s, without the log | why not |
| --- | ---: | --- |
| A row for each entry, and the table of recent ones, as before | 20 | Streams have random ids, so a car's new entries land on several of its pages. |
| Runs in place of the recent table, settled into rows every 15 minutes | 4 and more | It needs runs anyway, keeps 50 bytes for each entry, and bills stay slow. |
| Three levels, each merged into the next | 9 | An entry is written eight times. |
| Streams' ids that begin with the minute | | A car's new entries would still take a page each time, and two streams would have one id every few minutes. |
| **Runs of like size, merged seven or eight at a time** | 3 | |

The larger total stands, so runs need no order, no sequence numbers and no manifest. A step of a merge moves whole blocks in one transaction, and a merge that is given up leaves valid runs.
A batch goes into the first run that it does not overlap. So a copy, a backup and a restore each make one run, and write each entry once.

The price is the digests. To keep a car's exact, a fold must know what the runs already have of each entry. Each block therefore has two bytes for each of its streams, and is read only if one matches.

## Each change's own gain

| change | before | after | how it was measured |
| --- | ---: | ---: | --- |
| packed blocks: a backup of 26,672 cars' day, MB | 253 | 96 | `ledger_days` |
| a row's video is kept apart: a row in memory, bytes | 232 | 88 | `sizeof` |
| a listing lays the unfolded entries over the digests: CPU-s of a returning home's store | 1.9 | 0.5 | five relays and 13,336 cars on four shared cores, one run each |
| the same: it is ready after, s | 4.1 and 5.1 | 2.1 | the same |

The names in the log were not measured apart from the runs.

## At nearly a home's full load

These are single runs of 053df55d on an idle machine of 32 cores, with 120,024 cars and their days. The earlier figures are of three runs with the load that had no handoffs.

| | before | after | the limit that we set |
| --- | ---: | ---: | ---: |
| sent to other relays, MB/s | 2.0 to 2.1 | 2.4 | 3 |
| written to disk, MB/s | 9.7 to 10.0 | 4.4 | 8 |
| cores: the ledger's thread; its store | 0.16 to 0.20; 0.15 to 0.19 | 0.20; 0.13 | 0.4 together |
| a car's receipt at p99, s | | **3.6** | 3.5 |
| one car's bill; `status`, s | 1.1 to 1.3; 1.3 to 1.5 | 1.1; 1.2 | 1.5 |
| the fleet's bill under load, s | 12.1 to 14.5 | **11.9**, 9.2, and 7.9 for the month | 10 |
| the same at rest, s | 6.4 to 8.0 | 3.0 | |
| back after 10 s away, s | 5.0 and 5.8 | **6.0** | 3 |
| a metro of two sites is lost: its shards vote again, s | | 15.6 | 60 |
| repairs lost in that run, % | 0.95, on full cores | 0.01 | 0.1 |

One more run, of 0fbb92f4, has the later changes: writing back side by side, a quicker start of the uplink, the pull's 4 s and its wider bounds, and folds out of step. It wrote 4.8 MB/s on 0.36 cores.
The fleet's bill took 8.5 and 9.7 s, and 7.5 for the month. The home was back in **5.5 s,** so neither the walks nor the bounds were its main cost, as we had calculated. It has not been profiled at this size.

Every car was billed its own count in all three runs. The 25 s that were measured hold one fold of each shard and no merge, so **the 4.4 MB/s lack the merges.**
Six minutes at a fifth of that load wrote 1.5 MB/s between merges and 1.85 with them, so the first merges would add about 1.6 MB/s, and we calculate as much again for the later ones of a whole day.
But all shards had been folded in step, and merged within the same 20 s, at 4.2 MB/s. Each shard now has an age of its own, from 12.5 to 20 s. That run was not repeated.
Its cores were crowded. It lost 0.3% of repairs, most of them while the runs were merged, and 7 of its 13,336 cars were billed other than they counted, though none below what was acknowledged. Those were [the load's own](whole-fleet.md#seven-cars-that-were-billed-less-than-they-counted).

The receipt's 3.6 s are five of the load's rounds, since a busy relay saves a car's report at most every 2.5 s. With 2 s it would be 2.9 s, and 7% more would be sent, which passes 3 MB/s among 30 relays. We left it.

## What failed, and wrong guesses

- **The first runs made catching up slower:** 13.6 s on full cores. Every listing folded its shard, each fold made a tiny run, and the next had to search it. The live rows now remember the digest of what the runs have, so a listing needs no fold and a fold no second search.
- **Marks in the index rewrote a page of it for each shard.** `ASaveLateInTheDayWritesAboutAsMuchAsTheFirst` caught that. They have a table of their own, which only grows at its end.
- **A pull that has missed nothing took only the last 2 s for live.** A busy relay saves a car's report every 3 s, so by calculation one car in 14 changed between two listings without being in the first, and was walked stream by stream.
  That is in the 6.0 s above. The span is now 4 s, and a car with many rows that only we list no longer falls back either.
- **A damaged block would have lost its neighbours.** `restore` now reads such a block anyway, and keeps each car whose digest comes out right.
- **On full cores a bill falls off a cliff.** Homes then answer over 4 s apart, so most cars' days differ, and are read whole. One such bill took 106 s for 26,672 cars, and exited 1, while syncs took 5 s.
  A bill now asks once more before it reads many days whole. That has a test in virtual time, and was not run on such a machine again.

## A carrier returns, and a long list

`continent.py --sites 9 --sites-per-metro 3 --idle-sites 6 --seconds 20 --held 75` brings a metro's 40,008 cars back within a minute. Each has 75 counts of the last three days, and the first of those days is closed already.
On 053df55d, every car had its first repair within 0.02 s, all three million counts were handed in, and every car was billed its own count. But **closing the second day took over 60 s,** which was the run's patience. A second run, of 0fbb92f4, was cut off after about 90 s of that close, so **we have not seen it end.**
Receipts took 14 s at p99 meanwhile, and the bill with a million late entries took 28 s. Even an empty day takes 22 s to close on far relays, in four waves of 64 shards.

A relay now reads `credentials.csv` in parts, on several threads. With four million cars its peak fell from 1.5 to 1.0 GB. It still took 4.1 s and 4.7 CPU-s on four busy cores, of which 2 s are on one thread, so **its start still depends on that number.**
It should serve first and read the cars' lines afterwards, but the list that it holds is also compared with what is delivered, and counted for limits.

## What is left

- **One thread still accepts and one still stores.** At the figures above, the first is full at about 65,000 cars for each relay, and the second at about 100,000. Shards share incarnations, the roster and one file, so lanes would be a design of their own.
- **One car's bill takes 13 round trips.** Six are for the stamps, and two for the ballots. Deciding at a day's close whether it is sure would remove most of those.
- A question should say since when its asker has waited, so that homes which answer late name the same legs as live.
- A reader's key still writes back through vouchers, and was not measured under load.
