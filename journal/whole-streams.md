# A full relay serves fewer streams, and serves those in full

**Decision.** Streams' names lie on a circle, in each relay's own order, and one arc of it is let in. The arc narrows while a queue stands, and widens with spare time. A stream that is shed
hears silence, and its cars go to their other relay. This replaces the shedding of single frames in [a relay's workers](relay-workers.md). `src/relay/door.h` has the rules.

## The problem

A full worker dropped at random and held the rest for 12 ms. With 200,000 cars it served 0 to 10 streams well, which is with 90% of their repairs within 20 ms. One stream of 200,000 datagrams a
second cost the others 26 to 45% of their repairs.

The benchmark hid some of this. It ran on loopback, where the relay asks for no transmit stamps. It counted only totals, and sent a mix from before rounds: 55 datagrams for each stream and second, where real cars cause 44.
It now runs over a veth pair with a queue and counts softirq time (9af94240). Its streams send 20.3 datagrams a second and get 16.5 repairs, against 20.1 and 16.4 in `sidelink sim scenarios/site.toml`.

## The design

- **The rule is in the core,** so a relay with no workers sheds too, and tests in virtual time can drive it. A datapath may drop the same streams sooner. With sockets that is a socket filter, which needs no privilege.
- **A stall is no overload.** After one, the queue shortens by itself, and only a queue that does not shorten counts. A worker that lacks its core for over a sixth of the time has 250 ms of grace, and others 30.
- **Nobody is shed for good.** The arc turns, fastest when half is open. While a share `p` is served, no stream waits longer than two minutes over `p`.
- **A crowd waits first.** While over one datagram in 32 is an attach, only the arc for attaches narrows. Otherwise a neighbour's death would throw out the relay's own streams.
- **A flood is barred** for 5 s, by its stream and its host. The limit is 10,000 datagrams a second for one session, and only those with a good tag and a fresh number count.
  Any member can name any stream, so a bar on the name alone would let one car bar another's.
- **Bills stay exact,** because a shed datagram is like one that the cell lost: its car counts it, and reports that later.

A forger cannot have one stream barred. But forgeries that fill a worker are load like any other, and the arc narrows until they are outside it.

## What it gave

0.7.0 and f9fcf65c took turns on a virtual machine of 32 cores, three times, under `bench/relay/capacity.py --seconds 3`. Three loads ran side by side on separate cores. The machine waited for its host
for up to 73 CPU-seconds in a run of two minutes. The relay had one worker. No repair was wrong, and every car that had connected was billed to the byte.

| load | | 0.7.0 | f9fcf65c |
| --- | --- | --- | --- |
| 18,000 cars | thousands of repairs a second | 74, 73, 74 | 73, 68, 73 |
| | streams served well, of 4,500 | 4,500, 4,386, 4,500 | 4,169, 3,650, 4,188 |
| | rounds answered, % | 59, 83, 99 | 97, 90, 97 |
| 26,000 cars | thousands of repairs a second | 87, 102, 67 | 59, 71, 64 |
| | streams served well | 1,852, 5,387, 1,160 | 3,045, 3,816, 3,664 |
| | rounds answered, % | 41, 51, 5 | 65, 70, 60 |
| 200,000 cars | thousands of repairs a second | 23, 56, 34 | 52, 51, 51 |
| | streams served well | 0, 10, 1 | 3,077, 2,499, 3,010 |
| | hold p99, ms | 20, 19, 18 | 3.5, 3.1, 3.6 |
| | MB | 720, 827, 605 | 388, 437, 424 |
| 8,000 cars beside a flood | their repairs delivered, % | 55, 74, 65 | 99.9, 100.0, 99.8 |

0.7.0's larger totals near its peak came partly from leaving rounds unanswered, which generated cars put up with and real ones do not. But that build of the door also shed too soon, with a hold of under 2 ms at p99.

So waits of up to 3 ms for grants and 15 ms for rounds now count for nothing, the steps double more slowly, and the kernel gets a coarser rule that seldom changes.
That form was timed only on six cores which other programs were using, and not with ten times its cars. The manual's table is still f9fcf65c's. With 16,000 cars, in turn:

| | 0.7.0 | the later form |
| --- | --- | --- |
| repairs delivered, % | 100, 59, 73, 61 | 91, 99, 100, 96 |
| streams served well, of 4,000 | 4,000, 72, 382, 129 | 3,266, 3,854, 4,000, 3,466 |
| the load's own worst lag, ms | 11, 141, 78, 401 | 82, 8, 7, 5 |

The last row shows that the runs were disturbed unequally, so they settle little. One run with 24,000 cars, whose load lagged by 685 ms, delivered 47,000 repairs a second.
The aims of 90% of the peak, and of 75% of the most streams, are not shown: f9fcf65c had 67 to 71%, and 62 to 74%.

## Wrong guesses

- **A patience of 30 ms for every worker.** On a busy machine the kernel at times leaves a worker on the core of its softirq for 100 ms. Each such time cut the arc by a fifth, and the relay delivered 74% of a load of which 0.7.0 delivered 93%.
- **Time without the processor as spare time.** A worker with half a core then widened too fast, and served 78% of what it could in the model of `door_test.cpp`.
- **A longer queue for grants.** With 1,700 places it stood at 19 ms, so all were late. It has 650 again.
- **Widening for attaches at the pace for streams.** After a restart, the arc for attaches took 1.3 s to open again while the worker was idle for a third of the time.

## Not built

- Sending shed datagrams to a socket that nobody reads would count them apart from overflows. All workers share the steering program, so each change would be all of theirs.
- Telling a shed stream so would cost a tag check and a billed datagram for each of its uplinks. Silence moves real cars within 2 s, in `repairs_test.cpp`.

## A queue whose wait is uneven

With its softirq on its own core, an overloaded worker shed nothing: it delivered 20 to 22% of 130,000 packets a second on sockets, and 31% of 220,000 on AF_XDP. A full queue cannot lengthen, and its wait goes up and down by milliseconds.
Each fall counted as a queue that shortens, and took a strike back. Now a queue shortens only by falling below all that it has been since its peak. In `door_test.cpp` the old rule left the arc whole after 0.8 s, and the new one halves it.
A count of overflows would have been plainer evidence, but a socket counts what its filter drops in the same number.

## Why a repair cost more at ten times the cars

A worker's profiles with 22,000 and 200,000 cars differed in these, on a quiet virtual machine. It delivered 60,100 and 48,900 repairs a second.

| | 22,000 cars | 200,000 | what was done |
| --- | --- | --- | --- |
| the round of sessions, % of the process | under 1 | 2.8 | It fetches ahead, and small values are in their tables themselves. |
| the round of accounts | under 0.4 | 1.6 | nothing |
| the look-ahead | 3.0 | 4.1 | The kernel's rule passed up to 1/64 of the circle more than an arc of 1/16. It now passes 1/32 of the arc more. |
| softirq, and the ledger's store, in % of a core | 17 and 9 | 36 and 18 | nothing |

While the crowd arrives, about four streams are let in for each that stays. The rest keep their sessions for 20 s, and those are in no cache. The guesses of handshakes at the arc's edge and of changes of the filter were wrong: neither shows.
The profile explains about a third of the gap. The rest is spread evenly over all functions, so the likely cause is that the other threads share the worker's processor core or cache. That was not proved.

A warm-up of 32 s should have shown the state after those sessions had gone. But generated cars do not attach again to a lone relay that has forgotten them, so 39,562 never handed in their counts, and the run says nothing. The option is in e28163df.

## A flood among real cars

A few real cars cannot overload a relay, and generated ones would be in its bill. So the event `flood` sends uploads with no good tag, of 10,000 streams, and each that the relay reads costs it 0.1 ms.
The door, the kernel's filter, the cars and the ledger are the product's. Making the real cars' own datagrams dear would have needed 4 ms for each, which is longer than the door's patience.
The checker times each stream from the first upload that the flooded relay leaves unserved, as for a relay that drops repairs.

In three runs of `scenarios/flooded-relay.toml` on a quiet machine, with `--workers 1`, every promise held, the ledger was exact, and the slowest failover took 0.68 to 1.00 s.

| frames missed, % | at the flooded site | at a quiet one |
| --- | --- | --- |
| with the door | 2.43, 2.29, 2.53 | 1.84, 1.91, 1.79 |
| `--set overload_control=off` | 2.46, 2.09, 2.26 | 1.77, 1.91, 1.61 |

So the door gained nothing here, against our guess. Real cars leave a relay that serves them badly as they leave a silent one, and their other relay had room. It should matter where both are full, which was not run.

## The figures with both datapaths

These are from `bench/relay/capacity.py --seconds 3` on a virtual machine of 32 cores, with two or three loads side by side on cores of their own. In the second and third runs of the first table it waited 11 to 14 CPU-seconds for its host. No repair or bill was wrong.

| one worker on three cores | cars | repairs, thousands a second | streams served well | hold p99, ms |
| --- | --- | --- | --- | --- |
| sockets | 16,000 | 64.5, 62.4, 64.3 | 3,591, 3,520, 3,656 | 2.8, 3.1, 2.8 |
| | 200,000 | 56.3, 48.1, 55.8 | 3,282, 2,468, 3,300 | 2.6, 2.9, 3.3 |
| AF_XDP | 28,000 | 114.4, 114.0, 115.2 | 7,000, 6,784, 7,000 | 1.5, 2.0, 1.7 |
| | 200,000 | 109.6, 94.9, 112.1 | 6,077, 5,539, 6,351 | 4.2, 3.7, 3.2 |

On sockets that is 77 to 87% of the peak at twelve times the cars, where the aim is 90%. The 28,000 cars did not quite fill the worker on AF_XDP, and with 200,000 the load lagged by up to 0.5 s.

**One core for the relay and its softirq is still bad.** These are timely single packets for each CPU-second, in thousands, at the best of three rates.

| | three runs | an earlier run, on another host |
| --- | --- | --- |
| coturn | 74, 82, 81 | 75 |
| sockets, with no worker | 48, 42, 27 | 43 |
| AF_XDP | 83, 102, 78 | 122 |

In the three runs even the least rate filled our core. Our queue then stood at 20 ms for part of the time, and half of the packets were late or shed, while coturn mostly still delivered over 90%.
So those are figures of overload, and the door does not yet keep the queue short on a shared core. The cause is not traced. The earlier run had lower rates: AF_XDP took 0.80 of a core for 75,000 packets a second, where coturn took 0.98.
On veth the softirq is 40% of the time with AF_XDP, since it copies each packet once more than a card's driver would.

The last of 100,000 cars had a repair 2.9, 2.8 and over 6 s after a restart on four cores with AF_XDP. In that third run 1% had none. With sockets, 0.01 to 1.4% had none after 6 s in all three runs.
No function has over 2.1% of that time. Once the cars are back, their rounds and the ledger take three of the four cores, so the last handshakes get what is left.
