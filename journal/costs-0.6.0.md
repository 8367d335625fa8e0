# What the fixes since 0.5.0 cost

We ran dfdec98e and 5c910ed6 in turn on an idle machine of 32 cores, three times each. Each cell has all three runs.

| | 0.5.0 | 5c910ed6 |
| --- | --- | --- |
| real cars with one receiver, % of frames missed | 5.75, 5.50, 7.05 | 4.59, 4.75, 4.70 |
| with three receivers | 13.79, 12.79, 13.65 | 12.15, 12.14, 12.12 |
| `sim` on those links, with one and with three | 3.49, 11.97 | 3.49, 11.79 |
| a relay with 10,000 cars, % of its core | 79, 95, 86 | 78, 80, 84 |
| its hold at p99, ms | 1.55, 11.00, 5.08 | 1.45, 1.81, 3.54 |
| its repairs delivered, % | 100, 91.8, 98.8 | 100, 100, 100 |

The commands were the newer `bench/real_cars/drive.py CLIP --seeds 610001 610002 --adaptive on --duration 40 --program PROGRAM`, and each
release's `bench/relay/capacity.py --only cars --cars 10000 --repeats 1`.

The emulator ran 0.8 ms late in the third run of 0.5.0, so that one reads too high. 0.5.0 was read through its pipe, and the new code through shared memory.
The median cellular share rose from 4.06 to 4.47% with one receiver, and from 5.39 to 6.26% with three. The relay shows no clear change.

**A lead.** The relay's benchmark says that only 39.2% of reports were saved, in both releases. We did not look into it.
