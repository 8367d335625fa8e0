# What the fixes since 0.6.0 cost

We ran 6a8c07d9 and cdebb1de in turn on a machine of 32 cores that ran nothing else, three times each. Each cell has all three runs.

```sh
bench/real_cars/drive.py highway.mp4 --seeds 820004 --duration 40 --adaptive on
bench/relay/capacity.py --only cars --cores 2 --cars 10000 --repeats 1
```

| | 0.6.0 | cdebb1de |
| --- | --- | --- |
| real cars with one receiver, % of frames missed | 7.06, 7.06, 7.14 | 7.20, 7.40, 7.45 |
| with three receivers | 14.98, 15.40, 14.96 | 15.21, 15.01, 15.76 |
| `sim` on those links, with one and with three | 6.50, 15.22 | 6.42, 15.11 |
| mean age of an undamaged frame with one receiver, ms | 18.90, 19.15, 18.94 | 19.19, 19.02, 19.44 |
| a relay with 10,000 cars, cores | 1.17, 1.16, 1.18 | 1.22, 1.18, 1.18 |
| its hold at p99, ms | 0.17, 0.18, 0.26 | 5.84, 0.19, 0.21 |
| its repairs delivered, % | 100, 100, 100 | 100, 100, 100 |
| its memory, MB | 102, 101, 101 | 103, 103, 104 |

Real cars with one receiver miss about 0.3 points more, in frames that were not whole in time, while `sim` misses slightly fewer. We have not traced that to a fix.
The hold of 5.84 ms is not explained either. The machine's host disturbed the third run of cdebb1de.

This is one seed and one clip. The relay's worker polls, so its cores say little about its work. [The held-out footage](held-out-cameras.md) has what the rules for cameras cost.
