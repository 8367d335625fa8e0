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
