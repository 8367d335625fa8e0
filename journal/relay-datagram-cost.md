# What a datagram costs a relay, and what it does while idle

**Decision.** A busy worker reads by the clock every 0.3 ms, and never polls. Transmit stamps have only a number where the kernel allows it. All that depends on sockets is behind `Datapath`.
The figures are from the runs in [the entry on shedding](whole-streams.md), unless the text says otherwise.

## Where the time goes

These are shares of one worker over the veth pair, by `perf` on a shared machine. The first column had 80,000 single packets a second, and the second the ordinary mix of 12,000 cars, whose tables are colder.

| % of the worker | 0.7.0, single packets | afterwards, 12,000 cars |
| --- | --- | --- |
| kernel, sending | 40 | 38 |
| kernel, receiving | 19 | 11 |
| evidence that a downlink left: stamps, netlink and matching | 12 | 13 |
| sessions, tables and the look-ahead | 8 | 15 |
| port and pump | 6 | 6 |
| crypto | 2 | 3 |

No function of ours has over 5%, and that one is the look-ahead waiting for memory. About 6 points of the sending are a hook of that kernel's on veth.
So with sockets, even a relay that did nothing itself would be under twice as fast. The rest needs a datapath that passes the IP stack by.

## Each change

| change | measure | before | after |
| --- | --- | --- | --- |
| Reading by the clock | a worker's share of a core with 1,000 cars on loopback, % | 59, 54, 60 | 20, 18, 21 |
| | the whole relay's, % | 65, 60, 68 | 26, 23, 28 |
| | hold p50, ms | 0.06, 0.06, 0.07 | 0.24, 0.23, 0.24 |
| | hold p99, ms | 0.18, 0.17, 1.21 | 0.47, 0.42, 0.46 |
| | 20,000 cars with their load and both other sites on the relay's four cores: repairs delivered, % | 90, 100, 76 | 100, 100, 92 |
| Numbered stamps, addresses hashed as words, and one send for both sockets' answers, together | single packets for each CPU-second over coturn's, at 100,000 a second | 0.95, 0.63, 0.77 | 0.91, 0.83, 0.87 |
| | the same at 130,000 | 0.64, 0.94, 0.70 | 0.90, 0.81, 0.77 |
| Numbered stamps | a datagram that is pushed out of a queue, with `net.core.tstamp_allow_data = 0` | no stamps | left out of the bill |
| No lock for a lagging ledger | locks and searches for each reply | 1 | 0, unless the car has had two runs here |

The second group's gain is within the runs' spread, and its parts were not timed apart. The last row was not timed. The relay's figure includes its rounds and its ledger, about 6% of its time there, and coturn has neither.

The hold at the median rose by 0.17 ms, which is under 1% of what a repair has left. Below 3,000 datagrams a second, a worker still wakes for each.

A stamp's number is given with each send, which takes Linux 6.13. Older kernels keep the copies, and the tests run both ways. The kernel's own numbering [slips when a send fails](stamps-as-evidence.md).
A test found the first form reading numbers as if they were copies after a refused send, which gave a wrong count.

## After a restart

Checking a car's keys takes about 145 µs, so a relay that had forgotten 100,000 cars needed 14 CPU-seconds before it could let them in. It now keeps them in `checked-cars`, sealed under its own key.
That has 174 bytes a car, and 100,000 load in 0.14 s. The table of known cars also has room for every listed car, where it stopped at `cars_max`.

| 25,000 streams come back within 0.8 s of a start on four cores | 0.7.0 | f9fcf65c |
| --- | --- | --- |
| streams with a repair after 5 s | 1,785, 6,189, 2,287 | 24,975, 24,489, 21,582 |

The aim of 3 s for all was missed. The four cores are then full: those cars' rounds and reports alone are 160,000 datagrams a second, the ledger takes over half a core, and reading the list of credentials takes the first 0.4 s.

The file is a cache, so it needs no sync and no migration. Keeping only the digests of good credentials would have held no secrets, but would have saved just the signature's check, and not the key agreement.

## Under a CPU quota

A quota stops every thread once any has spent it, so a bill's low priority did not protect repairs. Threads for queries and for keys now sleep while their process is using over 70% of its quota.
SQLite's progress handler gives them the occasion. They still run for about a millisecond in twenty, so that a bill ends. A signal could have stopped them anywhere, but also while they held a lock that a worker needs.

One relay had a quota of one core, served one stream of real cars, and answered four bills at once for 15 s. The first form set a handler that the readers then replaced with their own, so it did nothing,
and its unit tests passed. In three runs it was throttled in 94 to 115 periods, and 64 of 87 to 70 of 82 damaged frames were rescued. With the call in the readers' own handler, one run was throttled in none,
rescued 83 of 83, and answered 17 bills against 12 to 20.

That broke unnoticed when open days went into sorted runs. SQLite then took one step for a block of rows, so its handler was seldom called: 62 of 73 frames were rescued, with 125 periods throttled.
The calls are now where the work is: for each block of a run, each read of a day's file, and every 256 rows of an answer. The same case then rescued 89 of 89, was never throttled, and answered 20 bills against 29.
`GivingWay` counts a bill's sleeps against its processor time, so the next change of the store cannot lose them. The ledger's own two threads do not wait, since cars wait for their receipts.

[AF_XDP](af-xdp.md) is the other datapath.

## Was there a regression?

One set of runs had given 0.85 of coturn's packets for each CPU-second, and a later one 0.3 to 0.65. d48b8ff1 and fabad1ac then took turns on one quiet machine, three times each, beside a coturn with a thread for each core.

| thousands of timely packets for each CPU-second | d48b8ff1 | fabad1ac | coturn, in all six |
| --- | --- | --- | --- |
| two cores, 40,000 a second | 39, 39, 39 | 38, 43, 42 | 42 to 46 |
| two cores, 70,000 | 56, 55, 54 | 56, 57, 53 | 56 to 62 |
| two cores, 100,000, which overloads one worker | 46, 59, 60 | 75, 59, 54 | 64 to 79 |
| one core, 20,000 | 25, 27, 25 | 23, 28, 28 | 29 to 32 |
| one core, 60,000, which overloads the relay | 24, 40, 35 | 40, 32, 33 | 0 to 67 |

There was none. The first figure was from two cores and the second from one that was overloaded, where a late packet counts for nothing.
Those runs also flatter us, since coturn spread a light load over two threads, and waking them is dear. `compare` now gives it as many threads as we have workers, and finds each one's peak.

## What stands between sockets and coturn

These are µs for each packet, by `perf`, at 50,000 single packets a second on a shared Xeon. The work is one thread's in both.

| | sidelink | coturn |
| --- | --- | --- |
| kernel: sending, without stamps | 2.8 | 2.8 |
| kernel: receiving | 0.8 | 0.9 |
| kernel: making and reading stamps | 0.8 | 0 |
| kernel: sleeping, waking and the rest | 0.6 | 0.4 |
| user space: two tags, and their keys' tables | 0.7 | 0 |
| user space: all else | 2.5 | 1.5 |
| the worker | 8.3 | 5.6 |
| softirq | 1.9 | 1.2 |
| the ledger's threads | 0.8 | 0 |

Batches save nothing against coturn's single calls: the cost is the IP stack's. Our kernel time and tags alone are all that coturn spends, and coturn checks no tag on a packet, bills nothing, and never learns whether one left.
So to equal it, the rest of our code would have to take no time. That rest is about 6,500 instructions by `callgrind`, and no function of it takes over 0.2 µs.

Tickets in a sorted vector, larger blocks for the evidence's queue, remembering the last link and hop, a count before the search for runs, and `-O3` for two parsers were tried together with [keys without tables](keys-without-tables.md).
With 10,000 cars they took user space from 4.8 to 4.4 µs for each datagram that came, in one pair of profiles. They were not timed apart.

| not built | why |
| --- | --- |
| No stamps behind a queue that only refuses. It would save about 13%. | A queue that is replaced while it holds datagrams would then be billed. And the benchmark's `pfifo` would gain, but not `fq_codel`, which is systemd's default. |
| A connected socket for sending, which numbers its IPv4 packets itself and saves 3% | All cars would be one flow to the queue and to the card. |
| Waking only for grants, and reading rounds every 2 ms. With 1,000 cars, that would save two wakings in five. | Requests that take the cell are among the rounds, and the kernel cannot tell them apart. The benchmark's hold, which is of repairs, would not have shown that they waited. |

## The limits, beside 0.7.0 and coturn

0.7.0 and c0cef937 took turns on a virtual machine of 32 EPYC cores, with three loads side by side. In each one's third run it waited 20 CPU-seconds for its host. No repair or bill was wrong.
A peak is the highest rate tried at which 99% were in time. The rates were a fifth apart, and in the second run sockets delivered only 98.9% of the least.

| | 0.7.0 | c0cef937 | coturn | a bare forwarder |
| --- | --- | --- | --- | --- |
| thousands of packets for each CPU-second, at 70,000 a second | 52, 50, 42 | 58, 53, 55 | 70, 65, 63 | |
| the same at the peak, with sockets | | 58, 53, 55 | 78, 82, 65 | 85, 83, 84 |
| the same with AF_XDP | | 131, 114, 111 | | |
| the peak, thousands a second | 70 or less | 70; AF_XDP 175, 145, 145 | 100, 100, 85 | 100 |
| 1,000 cars on loopback, % of a core | 54, 61, 71 | 22, 24, 23 | | |
| their hold p99, ms | 0.17, 0.19, 1.49 | 0.43, 0.45, 0.43 | | |
| 17,000 cars, MB | 148, 149, 151 | 110, 108, 112 | | |
| the most repairs of 17,000 to 21,000 cars, thousands a second | | 82, 78, 76 | | |
| those of 180,000 cars | | 63, 64, 67 | | |
| streams served well, the most and then with 180,000 cars | | 4,563, 4,750, 4,413; 3,121, 3,528, 3,484 | | |

- **Sockets reach 0.65 to 0.84 of coturn, and the limit is 1.** A forwarder that does nothing but receive and send in batches reaches only 1.0 to 1.3, so there is no room for tags and bills.
- **AF_XDP reaches 1.4 to 1.7, and the limit is 2.** That is with veth's softirq, which copies each frame once more than a card would. Only a real card can show the rest.
- **With ten times its cars, a worker keeps 77 to 88% of its peak, and the limit is 90.** It is 92 to 96% busy either way, so the door leaves no time unused. Each repair costs it 14 to 15 µs, against 11 to 13.
  Each of the two softirq threads meanwhile rises from a fifth of a core to nearly a half, on the same three cores, and the sessions of shed streams are still in the tables. How much each of those costs was not measured. 0.7.0 was not run with that load here.
- **The door costs something at the peak.** In an earlier set of turns with 19,000 cars, 0.7.0 delivered 100, 100 and 98.9% of the repairs, at a hold p99 of 3 to 12 ms. 0c37e64c delivered 87, 96 and 96%, at 3.4 to 3.7 ms.
- **Over the veth pair, 1,000 cars take 31 to 37% of a core,** of which the softirq is 9, and 39 to 41% with three workers. A waking costs about 45 µs there, and the hold needs 3,000 of them a second.
