# A load as large as a metro

**Decision.** Each thread of `bench/relay` has one socket for all its cars, and each car keeps an address of its own. Every repair is compared with what was granted,
and each connected car's bill with its own count.

**Problem.** A socket for each car ran out of descriptors before 40,000 cars, and the benchmark checked neither payloads nor bills.

**One address for all cars** would have been simpler. A relay could then merge different cars' downlinks into one send, which no real network allows.

**The 39% of reports saved** was the benchmark's error. A busy relay saves a car's running total once in 2.5 s, and that stands for the reports before it. Counted so, it is 100%.

| on 8 cores | cars | hold p99, ms | against coturn on 4, packets and frames |
| --- | --- | --- | --- |
| 0.5.0 | 10,000 | 0.66, 0.78, 1.10 | |
| workers that sleep | 40,000 and 60,000 | 0.72 and 4.2 | 0.89 and 0.87 |
| with polling, GSO and the cells' gauges | 62,000 | 1.27, 1.89, 1.09 | 0.99 and 1.34 |

**The bottleneck** is a worker's 9.3 µs for each packet in and out, since four workers deliver 3.76 times as many as one. On loopback that includes the delivery into the cars' sockets.
The median hold at 62,000 cars is 0.05 ms, so the tail comes from stalls or bursts. We did not trace them. The virtual CPUs also waited 4 to 8 s for their host in each series.

A later series, of a2e44da3 beside 0.5.0, met the limit: 54,000 cars had a p99 of 0.99, 0.68 and 0.72 ms, where 0.5.0 had 0.75, 0.92 and 1.02 with 8,500. That is 6.4 times the cars.
An earlier series on another machine gave 1.8, 10.9 and 1.6 ms for those 54,000. We did not find out whether the host or the code made the difference.

**Overload.** One worker was given 44,000 cars, about three times what it serves well. It sent 93,000 repairs a second, where it sends 114,000 with almost no other traffic.
It answered only 3% of heartbeats, and 802 of 11,000 streams had no repair. That was before its queue for heartbeats was shortened.
