# A relay's workers

**Decision.** The kernel steers each stream to one of several workers, and each worker has a socket for grants alone. This replaces [the one-core design](relay-capacity.md), except on one core and in the lab.

## The problem

One thread carried about 10,000 cars, and lost 13% of the repairs of 13,000. A crowd's datagrams and key checks stood in the same queue as everyone's repairs, so the queue stood and repairs were shed.

## The roofline

A datagram needs about 0.55 µs of our work: two tags, and fetching cold keys. A bare forwarder spends 6.1 µs on it in the kernel's sockets. A car sends 6.8 a second, so a core could carry 22,000 cars,
and seven workers 150,000. The real ones are full at about 100,000.

## The design

- A worker is a whole `Relay`, so the core still has no threads, and the simulator runs the same code. The main thread's `Relay` gets only the other relays' datagrams.
- What belongs to a car and not to a stream is in `Commons`. A copy of the known cars for each worker would have made every car a stranger once for each.
- Grants have their own socket, and the two are read in turn. Its short buffer is the shedding. By our estimate, reading three times the load only to drop it would take half of the worker.
- The first socket is bound without `SO_REUSEPORT`, which is set afterwards. Otherwise a second relay on that port would silently take half of the cars.
- The kernel steers a merged run by its first datagram, so a worker passes on what is not its own.
- A worker checks up to eight strangers itself, since waking another thread takes longer. Beyond that its checking thread does, and it stops polling to leave that the core.
- A try that proves itself waits in a room of its own. One from a car of 0.5.0, or from a car that the relay has no keys for, can still be pushed out by forgeries.

## Each change's gain

The builds took turns on one quiet virtual machine of 32 cores, over loopback, with three runs of 3 s each. Its host kept it waiting in the first two.

| change | load | before | after |
| --- | --- | --- | --- |
| Workers (f36fc5c0) | 60,000 cars on 8 cores: p99 hold, ms | not carried | 7.0, 4.1, 4.1 |
| Polling (6f7088a7) | 10,000 cars, one worker: p99 hold, ms | 0.80, 0.40, 0.38 | 0.40, 0.25, 0.27 |
| Frames sent as one (35a4f5e2) | a flood of frames: thousands of packets a CPU-second | 118, 90, 120 | 190, 164, 168 |
| Fewer cold tables on the way out (3fcd6016) | 40,000 cars on one worker: thousands of datagrams offered, and of repairs delivered | 182, 172, 186; 77, 72, 83 | 192, 192, 205; 65, 67, 77 |
| The last three together | 60,000 cars on 8 cores: p99 hold, ms | 7.0, 4.1, 4.1 | 1.81, 0.75, 0.27 |
| Not kept: huge pages, by glibc's tunable | 40,000 cars on one worker: thousands of repairs | 65, 67, 77 | 77, 83, 91 |

The fourth row shows no gain, and that build's p99 at 10,000 cars was 1.0 to 1.6 ms. It always had the machine's last two cores, which we should have rotated, so the fourth and the last rows settle nothing.
Huge pages need a setting in the environment before the program starts, and their effect on the tail was not measured.

An idle relay with 16 workers took 0.7% of a core and 32 MB.

## Overload

One worker delivered 113,000 to 118,000 repairs a second when offered 1.35 times that, and 98,000 to 108,000 when offered 5.4 times. It answered every heartbeat, kept to 80 MB, and billed every car exactly.

Too many cars were worse than too many repairs. The other socket's queue was over 250 ms long, so nearly all that the worker read from it was too old to answer. With a quarter of that buffer, a worker
that had 15,000 cars and a third of a core answered 46 and 39% of their heartbeats, against 15 and 16%. It delivered 36 and 35% of repairs, against 46 and 35%.

At 100,000 cars on 8 cores it delivered 95 to 99%, in 0.8 GB. In one of the three runs the ledger's thread took 75% of a core, memory reached 2.2 GB, and 39,310 cars' bills differed from the
generator's count 2 s after the load. [The cause was found later](outbox-pace.md). The outbox retries only 2,000 entries a second, so they may merely have been late. With 14,000 cars and both other homes paused for 7 s, every bill was exact afterwards.
So it was with the store's thread starved for 12 s, which doubled the memory. The outbox gave a disk that hung up to 50,000 rows a second without end, and now stops at 20,000.

## What is left

A full worker spent 42% of its time in user space, about 3 µs a datagram on a busy machine, where 1.5 was wanted. No function has over 4%: it is waiting for sessions, keys and accounts. Numbering IPv4 datagrams
takes 3%, and is the price of letting them be cut up. AF_XDP was not built. No real network card was tried; there each downlink also costs a transmit stamp.

## Two changes that lost: bulk answers and a split of the cores

Full workers spend 76% of their time in the kernel. 9a1cc62c answered up to eight batches together where a queue stood, so that frames left in longer runs.
ad16810a kept the ledger's threads off the cores of busy workers. Both together took turns with the code before them on a quiet virtual machine, under
`bench/relay/capacity.py --only compare --cores 4 --rates 200000 --seconds 2`. Each cell has the three runs in order. No repair or bill was wrong.

| | before | with both |
| --- | --- | --- |
| single packets, thousands for each CPU-second | 93, 116, 121 | 106, 96, 118 |
| coturn in the same runs | 105, 117, 116 | 118, 127, 117 |
| hold p99 of single packets, ms | 7.6, 6.5, 6.8 | 8.8, 9.2, 8.4 |
| packets in frames of 15, thousands for each CPU-second | 142, 176, 179 | 179, 193, 190 |
| hold p99 of frames, ms | 4.7, 4.0, 3.9 | 5.7, 4.6, 4.7 |

The machine waited for its host for 5.3 CPU-seconds in the first run before, 1.5 in the second with both, and under 0.5 in the others.
At the median, frames gained 8%. Single packets, which ordinary repairs are closer to, lost 8%, within the spread, and their p99 grew by 2 ms. So both changes were taken out.

Neither was measured alone. The split was meant for many cars below overload, which these runs do not test. Pinning by hand with 70,000 cars on a busy machine
gave a p99 of 11.3, 7.9 and 4.3 ms against 12.8, 12.6 and 9.5, so it deserves a quiet run of its own.
