# Where the time goes, after the new designs

**The question.** [The first table](where-the-time-goes.md) is of 0.7.0's cars and relays, on machines that were too small for the emulator. Since then the channel, the codec,
the relay and the ledger have all been redesigned. At 40,000 cars, with an emulator that keeps time: which frames are missed now, what does each relay do, and does the fifth promise hold?
One machine carries a tenth of those cars, and the first run showed that the cars need about 90 machines of 8 cores.

**The answer, at fabad1ac.** The city missed 15.2% of its frames, where it had missed 18.8%, but its streams ran at 1.3 Mbps. The emulator did not keep time after all: the hosts took a sixth of
the typical machine, and over half of the worst. Two promises broke. A close of the day kept bills unsure for minutes, and the fifth promise was broken 858 times.

The run was [the first one's](where-the-time-goes.md#the-run), with the same seed, and with 90 machines of cars in place of 50. Encoding is charged 5.5 ms where it was 6, and generated frames follow the new codec. It took 150 core-hours.

## Frames

| % of the frames due | all | the flood | around it | alone | six to a channel | two-way roads | jams |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **missed** | **15.2** | 11.7 | 8.6 | 9.1 | 18.9 | 18.8 | 71.5 |
| missed in the first run | 18.8 | 14.7 | 11.7 | 11.6 | 20.4 | 27.3 | 82.0 |
| with a sender that foresees each loss | 10.0 | 6.9 | 3.6 | 3.7 | 14.4 | 13.2 | 68.1 |
| with no repair | 16.0 | 12.8 | 9.7 | 10.0 | 20.0 | 19.4 | 71.7 |
| the repair would have cost too much | 3.9 | 2.1 | 1.9 | 2.0 | 7.1 | 8.5 | 4.4 |
| it would have been late | 3.3 | 3.5 | 3.3 | 3.4 | 3.8 | 2.7 | 1.8 |
| skipped, or waiting for the channel | 3.0 | 0 | 0 | 0 | 0 | 0 | 59.7 |
| of the frames shown, those under half the nominal size | 82 | 71 | 73 | 75 | 100 | 99 | 100 |

The limit is still about 4%, as counted there, so this run is at 3.8 times the limit. The view was blank for 4.2% of the time. A whole frame was 16.4 ms old, and 35.8 at p99. A repaired one was 42.2 and 48.7.

**Repairs gained only 0.9 points,** and 46% of their bytes saved no frame, nearly all for coming late. The gain over the first run is that of smaller frames.

## Phases and machines

| s | half of the machines | 90% | the last | why the last was last |
| --- | ---: | ---: | ---: | --- |
| relays are ready | 0.48 | 0.56 | 0.64 | |
| cars are ready | 0.27 | 0.37 | 0.54 | |
| from the last frame until the machine has read its 444 cars' bills, or given up | 47 | 167 | 292 | 66 machines gave up. The rest read one bill at a time, in 0.25 to 0.6 s each |
| the records are checked | 4.8 | 8.4 | 11.0 | |

| cores of 8 | relays' machines: half | 90% | the most | cars' machines: half | 90% | the most |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| our processes compute | 1.96 | 2.28 | 2.48 | 3.10 | 3.40 | 4.12 |
| others do, which is mostly the tunnel sending | 1.20 | 1.32 | 1.45 | 0.76 | 0.87 | 1.22 |
| waiting for the disk | 0.14 | 0.21 | 0.22 | 0 | 0 | 0 |
| **taken by the host** | 1.30 | 3.39 | 5.07 | 1.24 | 2.53 | 4.75 |
| idle, waiting for a datagram or a timer | 2.89 | 4.09 | 5.16 | 2.74 | 3.43 | 3.98 |

| the typical relay, of about 670 cars | the first run | this one |
| --- | ---: | ---: |
| cores: workers | 0.21 | 0.22 |
| cores: the ledger's thread; its store; queries | 0.24; 0.21; 0.20 | 0.20; 0.17; 0.08 |
| written to disk, MB/s, with the lab's log of unsynced writes | 15.9 | 4.8 |
| GB between all relays, beside the GB billed | 24; 15.6 | 16.5; 7.0 |

| the machine's lag at p99, ms | 1.3 to 3.2 | 3.3 to 4.6 | 4.9 to 5.6 | 5.9 to 8.7 | 8.7 to 55.3 |
| --- | ---: | ---: | ---: | ---: | ---: |
| missed by its cars' count, % | 9.6 | 11.9 | 13.1 | 13.0 | 21.3 |
| the first run's nearest fifth | 13.7 | 14.6 | 14.7 | 15.3 | 19.3 |
| cores taken by the host | 0.64 | 0.93 | 1.19 | 1.93 | 2.46 |

Had every machine been as punctual as the best fifth, about 4 points fewer would have been missed.

## The promises

The first three held, and no bill that was read differed from the meter.

- **Two closes of one day began together, at 25 s.** One ended at 85 s, and the other at 199 s. Until then bills said that the day was being closed, so 25,984 cars had none within the checker's patience. No answer was wrong.
- **Failover took 2.1 to 2.2 s for 36 streams.** Those that the checker lists followed the cut of three relays at once. Receivers went without rescues 13 times.
- **The channel's rules were broken 809 times,** 792 of them by a stream that skipped a picture though the channel had room. The hosts' stalls may be their cause. That was not traced in this run.

## What follows

1. A close must not make bills unsure, and a second closer must not undo the first.
2. Thin streams cannot pay for their repairs. That is the largest cause on shared channels that are not jams, which have a third of all misses.
3. A small relay's ledger costs nearly as much as one with twenty times the cars, so its cost is in wakings and not in entries.

## A wrong guess

We took the first run's lag for a lack of machines. With nearly twice as many, a third of each machine was idle and the lag was no better, since the hosts took four times as much. More machines do not buy punctuality here.
