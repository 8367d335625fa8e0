# Where the time goes, at full size

**The question.** The whole city last ran with 0.4.0, on relays that had no workers and with no shared channel. With real cars' cores, the packaged relay and
the checker together at 40,000 cars: which frames are missed and why, how busy is each part, and what is the emulator's share of it? One machine of 32 cores
carries about a tenth of those cars punctually, so only separate machines can answer.

**The answer, with 0.7.0's cars and relays.** The city missed 18.8% of its frames. The same traffic misses 13.9% where computing takes no time, and the limit is
about 4%. The largest loss is the shared channel: the 43% of cars that share one had 60% of the misses. At the relays, the ledger took three times the
workers' CPU. These machines were too small for the emulator, so the 4.9 points between the two runs say little about the product.

## The run

`scenarios/real-city.toml` ran once, on seed 88001, with the product of 3b852756 and the lab of 10b103cc. Sixty relays with two workers each ran on 21
rented machines of 8 cores, and the cars on 50. `bench/city/machine.py` measured each machine, and `bench/city/table.py` printed the figures. It took 100
core-hours. The machines' network is a tunnel in user space, which adds 2 ms or more to a round trip and runs on the same cores. Their hosts had other tenants.

The busiest relay lost power at 41 s, during the flood. That was the lab's power loss, a SIGKILL after which unsynced writes are taken back, and not the machine's.

## Frames

The job takes its 120 s however quick the machines are, so its measure is the frames missed, in percent of those due. The simulated copy has a tenth of the cars and relays.

| | all | the flood | around it | alone | six to a channel | two-way roads | jams |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| frames due, millions | 92.6 | 0.8 | 4.5 | 54.5 | 15.9 | 12.4 | 4.6 |
| **missed on real machines** | **18.8** | 14.7 | 11.7 | 11.6 | 20.4 | 27.3 | 82.0 |
| missed under `sim` | 13.9 | 10.8 | 7.4 | 7.4 | 12.0 | 23.2 | 78.3 |
| the same, with a sender that foresees each loss | 10.5 | 7.4 | 4.2 | 4.2 | 8.9 | 18.1 | 76.5 |
| the same, with no repair | 19.2 | 17.0 | 13.9 | 13.9 | 15.4 | 26.4 | 79.8 |
| real: the repair would have been late | 4.8 | 5.4 | 5.6 | 5.3 | 4.0 | 4.5 | 2.7 |
| real: it would have cost too much | 4.7 | 2.2 | 2.0 | 2.1 | 7.5 | 14.7 | 2.0 |
| real: the channel was full | 3.7 | 0 | 0 | 0 | 0 | 0 | 73.6 |

**The limit.** A sender that knew every loss beforehand, and met no delay, would miss 4.2% of a lone stream under the cap. If sharing a channel cost nothing,
that would be the whole city's figure. The 10.5% is no limit, because it takes today's collisions and waits as given. So a lone stream is at 1.8 times the limit,
and the city at 3.3 times under `sim` and 4.5 times here. Frames that shrink more could go below it.

| ms | camera | encoding | radio, or noticing | request | granting | uplink | downlink | decoding | age |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| a whole frame, typical | 8 | 1.3 | 8.6 | | | | | 0.8 | 18.7 |
| its slowest 1% | 8 | 13.7 | 14.5 | | | | | 9.0 | 35.1 |
| the same under `sim` | 8 | 0.8; 9.5 | 8.4; 11.8 | | | | | 0.6; 2.5 | 17.6; 22.9 |
| a repaired frame, typical | 8 | 1.0 | 5.4 | 2.1 | 0.7 | 11.0 | 9.1 | 0.8 | 41.9 |
| its slowest 1% | 8 | 8.0 | 12.4 | 4.8 | 6.0 | 22.5 | 20.5 | 3.9 | 48.6 |
| the same under `sim` | 8 | 0.8; 7.5 | 5.8; 11.2 | 2.2; 5.2 | 0.3; 5.2 | 9.2; 19.8 | 9.3; 19.9 | 0.6; 1.1 | 39.1; 48.2 |

Only frames that were shown count, which cuts the slowest repairs off. A whole frame waits for the camera and for its own 5.6 ms on the air. A repair waits for the cell.
Asking to the first frame took 70 ms, and 10.7 s at p99, which is the wait for a full channel. A failover took 355 ms, and 881 at p99.

## Phases

| s | half of the machines | 90% | the last | why the last was last |
| --- | ---: | ---: | ---: | --- |
| relays are ready | 0.38 | 0.48 | 0.63 | |
| cars are ready | 0.21 | 0.27 | 0.31 | |
| the cameras run | 120 | 120 | 120 | |
| from the last frame until the machine has read its 800 cars' bills | 176 | 205 | 317 | The last three were among the four machines whose emulator lagged most |
| the records are checked | 6.8 | 11.0 | 24.9 | |

The bills were read one car at a time, by fifty readers at once, so each took 0.2 s on an idle fleet. Five round trips would take about 0.01 s. The two closes of the day, under load, took 38 and 73 s.

## What the machines did

These are means from the 10th second to the 120th, from the kernel's accounts.

| cores of 8 | relays' machines: half | 90% | the most | cars' machines: half | 90% | the most |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| our processes compute | 2.68 | 3.03 | 3.12 | 4.83 | 5.29 | 5.79 |
| others do, which is mostly the tunnel sending | 1.61 | 1.74 | 1.83 | 0.60 | 0.65 | 0.97 |
| waiting for the disk | 0.27 | 0.33 | 0.36 | 0 | 0 | 0 |
| taken by the host | 0.61 | 2.62 | 3.01 | 0.28 | 0.78 | 2.67 |
| idle, waiting for a datagram or a timer | 2.66 | 3.41 | 4.23 | 2.03 | 2.54 | 3.35 |
| beside those, our threads that wait for a core | 2.10 | 3.54 | 4.33 | 1.27 | 1.55 | 2.42 |

| each relay, of about 670 cars | half | 90% | the most |
| --- | ---: | ---: | ---: |
| cores: workers | 0.21 | 0.29 | 0.50 |
| cores: the ledger's thread; its store; queries | 0.24; 0.21; 0.20 | 0.29; 0.26; 0.32 | 0.33; 0.28; 0.42 |
| written to disk, MB/s, with the lab's log of unsynced writes | 15.9 | 18.3 | 19.3 |

Relays sent each other 24 GB, beside 15.6 GB of billed cellular bytes. They saved 7.4 entries for each car and second, where the relay benchmark's cars make 1.9.
The busiest relay's hold was 4.4 ms at p99. Only site 0 dropped datagrams, 52,000 of them, and its host took 2.6 of its cores.

## The emulator's own lateness

Each machine had the same mix of traffic. Its cars count the frames of streams that they had joined, so these shares leave out the waits for a channel.

| the machine's lag at p99, ms | 1.7 to 4.0 | 4.1 to 4.6 | 4.6 to 5.1 | 5.4 to 6.4 | 6.4 to 27.6 |
| --- | ---: | ---: | ---: | ---: | ---: |
| missed, % | 13.7 | 14.6 | 14.7 | 15.3 | 19.3 |
| rescued, % | 2.8 | 2.6 | 2.4 | 2.3 | 1.6 |
| cores taken by the host | 0.17 | 0.23 | 0.40 | 0.45 | 0.77 |

The lag follows the time that the host took, with a correlation of 0.8. Had every machine been as punctual as the best fifth, 1.8 points fewer would have been missed.
The other 3.1 points are not separated. They are those machines' own lag, the tunnel, the relays' waits for a core, and whatever the product does worse on real processes.
What changed most is that senders refused repairs as too late: 5.3 points of a lone stream, against under 0.2 in `sim`. Cellular spending fell from 6.3% to 4.3%.

## The promises

The first four held, and the ledger was within 0.000% of the meter. **The fifth was broken 12 times:** a viewer had 20 or more frames that were easy to repair, and none was rescued.
The eight that the checker lists were all on two-way roads. The simulated tenth had none, so they may be the known issue of viewers without rescues on a shared channel, or the emulator's lag. They were not traced.

## What follows

1. The channel comes first. Under `sim`, sharing it costs the city 6.4 of its 13.9 points.
2. The ledger has too much to do for each car, and a bill waits for too many round trips.
3. A relay's workers are not the limit at this size.

## Wrong guesses, and the next run

- We guessed that 114 cars would take a third of a core. They took two thirds, and a street that is so busy runs late. The next run needs about 90 machines of cars.
- We had planned on a minute for the last bills. They took five, which was half of the run's cost.

## How the lab runs the packaged relay

The lab used to put a relay's core, store and query server together itself, on one thread. Three ways to give it the real one were considered.

| option | outcome |
| --- | --- |
| Give the lab's own assembly the workers | Not built. Member files, folder marks, couriers and the census would still never meet the checker |
| Start `sidelink relay` as it is, and emulate the backhaul in a proxy | Not built. A power loss needs the lab's file system inside the process, and a proxy adds a hop to every forwarded repair |
| Let `RelayService` be given its machine: a clock, a bound socket, a file system, and filters in front of each port | Chosen. It is 40 lines of the product, and every test of `run` passed unchanged |

The label of a datagram between machines had to move to its end, since the kernel picks a worker by the first bytes. Two things still differ from a packaged relay. It has no HTTP port. And a site with a twin has no workers.
