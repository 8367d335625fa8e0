# Where the time goes, at 0.8.0

**The question.** [The second run of the city](where-the-time-goes-again.md) came before day files, paced repairs, the refusal of late repairs and the relay's lobby. It broke two promises:
a close kept bills unsure for minutes, and the fifth broke 858 times. Both have been mended on one machine, which carries a tenth of the cars and has no host that stalls it. Do they hold at 40,000 cars on separate machines,
and which frames does the release miss there? The machines and the seed are those of the second run, so that the two can be compared.

**The answer, at 192bf783.** The city missed 12.1% of its frames, where the second run missed 15.2% and 0.7.0's 18.8%. Its streams ran at 1.24 Mbps. The first four promises held, and the fifth broke 102 times.
There was one run of each, and the hosts took half as much of the typical machine as last time, so a part of the gain is theirs. It took 125 core-hours.

## Frames

| % of the frames due | all | the flood | around it | alone | six to a channel | two-way roads | jams |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **missed** | **12.1** | 10.8 | 7.4 | 7.7 | 14.0 | 16.0 | 52.6 |
| missed in the second run | 15.2 | 11.7 | 8.6 | 9.1 | 18.9 | 18.8 | 71.5 |
| with a sender that foresees each loss | 8.3 | 6.9 | 3.6 | 3.7 | 11.0 | 11.9 | 48.5 |
| with no repair | 13.6 | 12.2 | 8.9 | 9.1 | 16.1 | 17.3 | 53.1 |
| the repair would have been late | 3.4 | 3.4 | 3.1 | 3.1 | 4.0 | 3.3 | 5.0 |
| it would have cost too much | 3.3 | 2.5 | 2.4 | 2.4 | 4.5 | 6.7 | 2.0 |
| the stream waited for the channel | 1.7 | 0 | 0 | 0 | 0 | 0 | 34.0 |
| of the frames shown, those under half the nominal size | 86 | 76 | 79 | 79 | 100 | 99 | 100 |

The limit is about 4%, [as counted before](where-the-time-goes.md), so the release is at three times the limit. The view was blank for 4.0% of the time.

| ms | camera | encoding | the radio, or noticing a loss | request and grant | uplink | downlink | decoding | age |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| a whole frame: typical | 8.0 | 2.0 | 4.5 | | | | 1.0 | 15.9 |
| the slowest 1% of each stage | 8.0 | 10.4 | 9.2 | | | | 7.7 | 28.6 |
| a repaired frame: typical | 8.0 | 1.9 | 4.5 | 2.5 | 11.3 | 9.5 | 0.9 | 41.4 |
| the slowest 1% of each stage | 8.0 | 6.4 | 9.7 | 4.9 and 5.5 | 22.7 | 20.9 | 2.9 | 48.8 |

Repairs gained 1.5 points for 4.9% of the streams' bytes, and 38% of their bytes saved no frame. **Most of the gain over 0.7.0 is still that of smaller frames.**

## Phases and machines

| s | half of the machines | 90% | the last | why the last was last |
| --- | ---: | ---: | ---: | --- |
| relays are ready | 0.31 | 0.49 | 0.56 | |
| cars are ready | 0.25 | 0.32 | 0.53 | |
| from the last frame until the machine has read its 444 cars' bills | 87 | 110 | 204 | each reads one bill at a time. We did not trace the last |
| the records are checked | 4.6 | 9.3 | 13.5 | |

| cores of 8 | relays' machines: half | 90% | the most | cars' machines: half | 90% | the most |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| our processes compute | 1.94 | 2.31 | 2.81 | 3.12 | 3.35 | 3.70 |
| others do, which is mostly the tunnel sending | 1.22 | 1.35 | 1.60 | 0.77 | 0.92 | 1.05 |
| waiting for the disk | 0.11 | 0.13 | 0.20 | 0 | 0 | 0 |
| **taken by the host** | 0.77 | 1.47 | 2.26 | 0.61 | 1.83 | 5.26 |
| idle, waiting for a datagram or a timer | 3.88 | 4.85 | 5.22 | 3.21 | 3.85 | 4.62 |

The typical relay, of about 670 cars, took 0.20 cores for its workers, 0.19 for the ledger's thread, 0.18 for its store and 0.11 for queries. It wrote 4.3 MB/s, with the lab's log. Relays sent each other 11.7 GB, and billed 8.2.

| the machine's lag at p99, ms | 0.7 to 1.8 | 1.9 to 3.1 | 3.2 to 4.4 | 4.4 to 5.6 | 5.9 to 221 |
| --- | ---: | ---: | ---: | ---: | ---: |
| missed by its cars' count, % | 8.6 | 9.0 | 9.4 | 10.0 | 15.5 |
| cores taken by the host | 0.32 | 0.62 | 0.64 | 0.81 | 2.05 |

Had every machine been as punctual as the best fifth, about 2 points fewer would have been missed. At equal lag this run is better than the second: 9.4% against 11.9% at about 4 ms.

## The promises

- **The two closes ended after 12 and 20 s,** where they took 60 and 174. Every car's bill was read, and the ledger differed from the meter only by 13 kB that the promise sets aside.
- **Failover took 2.3 s for one stream's three receivers,** after the cut of three relays at once. Receivers went without rescues six times, mostly because repairs were refused as late.
- **A stream asked for one packet though its channel had room 93 times,** where the second run had 6. The skipped pictures are gone, since they were [the lab's reading of a stall](stalled-cars.md). These 93 are untraced.
  Nine machines have a case of it, and one of them kept good time, so stalls are not shown to be the cause.

## What stands in the way

1. **The cell's delay.** A repair spends 21 ms on its two legs and has 50 for everything, so 3.4% of frames cannot be repaired in time.
2. **The cap.** Frames that shrink earn less, and 3.3% of frames cost more than their stream had.
3. **The channel.** A jam has room for two streams in three, even with the smallest true frames.

A sender that foresaw every loss would still miss 8.3% here, so better choices of repairs cannot give the rest of the way to 4%.
