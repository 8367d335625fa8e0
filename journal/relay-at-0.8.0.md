# The relay at 0.8.0

Every figure is on a veth pair or loopback. **No real network card was tried.** Times are from `bench/relay/capacity.py` on a quiet virtual machine of 32 cores, in three turns with 0.7.0 (9af94240, which is its relay with today's load).

## The limits

| | 0.7.0 | b0552c3f | limit | |
| --- | --- | --- | --- | --- |
| repairs with 180,000 cars, as a share of that turn's peak | 29, 34, 24% | 76, 73, 83% | 90% | missed |
| streams then served well, beside the most | none | 66, 70, 91% | 75% | missed in two runs |
| packets for each CPU-second against coturn, with sockets | 0.67 to 0.77, earlier | 0.79, 0.74, 0.67 | 1 | missed |
| the same with AF_XDP | | 1.7, 1.4, 1.8 | 2 | missed |
| 100,000 cars return to four cores | over 5 s, earlier | 3.29, 3.10, 3.48 s | 3 s | missed |
| CPU with 1,000 cars on loopback, at a hold p99 of 0.43 to 0.46 ms | 61, 61, 65% | 23, 26, 23% | 25% | missed in one run |
| a served car, earlier | 6.9 kB | 4.4 kB | 7 kB | met |
| a listed car, of 200,000 and of 600,000 | | 0.71 and 0.62 kB | 0.7 kB | met only by long lists |

Ours are at the highest rate at which 99% were in time. coturn's are at 90,000 a second, the highest that it was offered, so the ratios may flatter us.
With 180,000 cars the benchmark calls 27,000 to 45,000 bills wrong, against 59 to 896 for 0.7.0. In each run that is just the number of cars that gave up reporting, and still held their counts.
A listed car's memory is the peak of an idle relay, by `--only listed`, in one run each. Each further car adds 0.58 kB, and any long list costs about 27 MB besides, most likely for the buffers that read it in parts.

## Just past the peak, 0.7.0 still delivers more repairs

This regression is **not mended.** [Widening the door quickly](door-at-the-peak.md) was meant to, and these runs show no gain from it.

| cars | | 0.7.0 | b0552c3f |
| --- | --- | --- | --- |
| 19,000 | repairs delivered, % | 92, 100, 100, 91, 100, 99 | 81, 97, 99, 100, 82, 94 |
| | rounds answered, % | 60 to 99 | 79 to 98 |
| 21,000 | repairs delivered, % | 96, 96, 95 | 86, 84, 79 |
| | streams served well | 4,708, 4,524, 4,449 | 3,573, 3,552, 3,260 |
| | rounds answered, % | 65, 58, 47 | 83, 81, 75 |
| | hold p99, ms | 12.5 to 13.0 | 3.5 to 4.0 |
| 24,000 | streams served well | 447, 855, 1,532 | 3,511, 3,602, 3,639 |

0.7.0 buys its repairs there with unanswered rounds and a longer queue. Generated cars put up with that, and real ones should leave, but we have not compared the two with real cars. Letting rounds wait longer before the door narrows is not done.

## What stands in the way

**The restart: not done.** Its [parts](crowds-at-the-door.md#beside-070) include 0.4 s to start, and 0.72 s before a car whose attach was dropped asks again. An earlier host gave 2.76 to 3.30 s.

**Sockets against coturn: out of reach.** Our kernel time and tags alone are all that coturn spends, and a forwarder that does nothing reaches only 1.0 to 1.3. [The profile](relay-datagram-cost.md#what-stands-between-sockets-and-coturn) has each part.

**AF_XDP against coturn: not known.** On veth the softirq is 40% of the time, and copies each frame once more than a card would. Only a real card can tell.

**The flat peak: not done.** The door leaves no time unused, but a repair costs more. These are a worker's profiles with 21,000 and 180,000 cars, in three runs at 965a8285, whose door acts there as today's does.

| µs for each repair | at the peak | ten times the cars |
| --- | --- | --- |
| the kernel | 7.8, 8.8, 8.5 | 8.9, 10.4, 8.8 |
| user space | 3.8, 4.1, 3.8 | 4.7, 6.6, 4.8 |
| of that, the rounds of accounts and of sessions | 0.06, 0.08, 0.06 | 0.30, 0.63, 0.34 |
| of that, fetching ahead | 0.26, 0.32, 0.30 | 0.40, 0.59, 0.37 |

The functions that grow most in user space wait for memory, or visit streams that are no longer served. The tables hold three to four streams for each that is: a shed stream keeps its sessions for 20 s, and its accounts for 30.
The benchmark makes many of those, since its cars ask for no repairs until a second before the measured time, and the arc then narrows to a third. So this is the figure just after a burst, and that of a long overload was not measured.
The rounds and the fetching are a fifth to a quarter of the gap. In the kernel the largest rises are in softirq work on the worker's core, and none is over 0.35 µs. The load lagged by 0.4 to 1.1 s in those profiles, and by under 20 ms in the runs of the first table.

| what could be done | its likely gain | why it is not in |
| --- | --- | --- |
| Huge pages for the heap | From -3 to +19% at ten times the cars, and 9% on average in six pairs, in which the side without them was also being profiled. None at the peak. | The allocator reads that setting only from the environment, and [an earlier trial](relay-capacity.md) had a hold of 7 ms with it. |
| Leave idle accounts out of the rounds | 2 to 3% | Those rounds decide when counts are saved, and what a restarted car is told. The gain is under the runs' spread, and there was no time to search such a change for short bills. |

## Races

ThreadSanitizer found none in relays with three workers under 1,200 to 2,000 generated cars, which overload such a build, on both datapaths, steady and after a restart. It found none in `test_xdp` over IPv4, in `test_day_files`,
or in `test_closing`'s close under load. To see that it could, we weakened the store by which the sorter publishes a frame, and it reported that at once. Those links had one queue, which all three workers sorted.
`.ci/races` now has the restart and the day files. It cannot see the kernel's side of a ring.

In those starved runs AF_XDP delivered far less in time than sockets, 4 to 17% against 20 to 65%. We did not trace that. A likely cause is that its frames [have no time](af-xdp.md#frames-have-no-time), so all that wait through a stall are in doubt.

## The flood with real cars

These are `sidelink run SCENARIO --workers 1` with 80 real cars, at a4d049ed, in seeds 8305 to 8307. They ran on four busy cores, where the emulator was 1.4 to 4.4 ms late, so the missed frames are no benchmark.
Every promise held, and every bill was within 0.0005%. Six runs with 20 cars held too, two of them at an earlier commit.

| | slowest failover, s | frames missed, % | attaches that waited in the lobby |
| --- | --- | --- | --- |
| `flooded-relay` | 0.56, 0.85, 1.37 | 2.6, 2.5, 2.7 | 8, 0, 0 |
| `flooded-arrivals` | 0.77, 1.12, 0.59 | 3.3, 3.3, 3.8 | 11, 11, 20 |

Real cars never filled the lobby, and no run flooded both of a stream's relays.

## What the gains cost

- A busy worker reads by the clock, so the hold p99 with 1,000 cars rose from 0.2 to 0.45 ms.
- Past its peak a relay sheds streams that 0.7.0 would have served late or without their rounds.
- A shed car keeps its counts until a relay lets it in. With no other relay, as in the benchmark, its bill is short until then.
- A relay that is killed loses the counts of its last lost downlinks, [as before](bugs/lost-downlinks-before-a-kill.md).
