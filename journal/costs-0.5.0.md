# What the fixes since 0.4.0 cost together

Each row is one run of `sidelink sim` for each release, with the scenario's own seed and duration. The new runs are of builds at or just before 221b5c91. Upkeep is `cellular.control_share`, in percent of the
stream's bytes. All ten runs kept every promise.

| scenario | frames missed in 0.4.0, % | now | upkeep in 0.4.0, % | now |
| --- | --- | --- | --- | --- |
| `real-street` | 6.66 | 6.75 | 0.232 | 0.301 |
| `handoff` | 6.42 | 6.46 | 0.392 | 0.485 |
| `flood` | 19.16 | 19.21 | 0.392 | 0.497 |
| `reorder` | 3.63 | 3.65 | 0.256 | 0.302 |
| `busy-street` | 9.29 | 9.62 | 0.623 | 0.870 |

One seed cannot tell a difference of a tenth of a point in missed frames from chance. Upkeep is 18 to 40% higher. We did not split that among the fixes here, and their own entries give
what each cost where it was measured.

## Processor time

`bench/relay/capacity.py --only cars --cars 10000` and `bench/car/real.sh 1` ran side by side on their own cores of an idle machine. We ran 0.4.0 and d096d341 in turn, three times each. Each cell has all three runs.

| | 0.4.0 | now |
| --- | --- | --- |
| a relay with 10,000 cars, % of its core | 73, 70, 69 | 88, 90, 87 |
| its hold at the median, ms | 0.33, 0.32, 0.32 | 0.37, 0.40, 0.37 |
| its hold at p99, ms | 1.1, 0.9, 0.8 | 2.9, 4.5, 4.3 |
| repairs that it delivered, % | 100, 100, 100 | 99.8, 98.8, 97.6 |
| its memory, MB | 83, 84, 86 | 89, 92, 88 |
| a sending car, % of a core | 2.35, 2.30, 2.45 | 2.34, 2.40, 2.52 |
| a receiving car, % of a core | 2.19, 2.16, 2.30 | 2.36, 2.39, 2.55 |

So one core no longer quite serves 10,000 cars. A relay of the target city has about 670. We did not split the cost among the fixes. Asking the kernel what it sent is the largest that was measured alone.
