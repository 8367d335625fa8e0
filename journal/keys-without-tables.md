# A key keeps no tables

**Decision.** A `Sealer` holds its 16 bytes. Each thread keeps the GCM tables of the eight keys that it has used last, and makes others when it needs them. This replaces the tables that [each key kept](sealing.md).

## The problem

A served car took 6.9 to 7.3 kB, where the limit is 7. By `heaptrack`, with 6,000 cars, its two keys were 2,176 bytes, its session 880, its reported frames 339 and its account 210.
The keys were also 34 of the 55 lines of cache that a repair had to fetch, and that fetching was the largest item of a worker's own time.

We had assumed that tables are dear to make. On a Xeon at 2.1 GHz, ipsec-mb makes them in 165 ns. A tag then takes 25 ns for 60 bytes, and 62 ns for 1,232.

## What it gave

| | with tables | without |
| --- | --- | --- |
| the whole relay with 8,000 cars, MB | 91 | 72 |
| 10,000 cars: µs of the look-ahead for each datagram that comes | 0.45 | 0.22 |
| 10,000 cars: µs of making and finding tables | 0 | 0.45 |
| 500 streams of single packets: the same two, µs | about 0.37, and 0 | 0.16 and 0.48 |

So it saves 2.3 kB for each car, and **no time**: we had expected a gain with many cars, and it costs up to 0.2 µs, or 2% of a worker. The times are single profiles on a shared machine.
A frame's packets share their keys, so a run of them makes tables once. A car has few keys, and seldom makes any.

OpenSSL's kind, which ARM64 uses, sets a new key in the same way. That was tested for its bytes, and not timed.

The tables of a key that has ended stay in its thread until eight others have been used. Whoever can read that memory can also read the keys from which every session's are made.

## Not built

Our own GHASH with fewer powers of the key would need under 300 bytes and no making. It would also be cryptography that no library's reviewers had read.
