# The ledger of 400,000 cars at 0.8.0

**Summary.** No byte is lost, and a steady fleet meets most of its limits. A home's return, healing beside an overloaded relay and bills beside silent relays do not.

**Status.** It is a record of its day.

## The figures

They are of one run of `bench/ledger/whole_fleet.py` on 66c1d1d6: 30 relays of four cores on separate machines, 20 to 80 ms apart, with 400,080 generated cars and a day of entries on each disk.
One relay was away for 10 s, and then a metro of three was lost. [Three earlier runs](whole-fleet.md) had lossy links and a region cut off too. The column for 0.7.0 is of an earlier cluster, so none of this is from alternating runs.

| for a typical relay | 0.7.0 | limit | 0.8.0 | the worst relay, or command |
| --- | ---: | ---: | ---: | ---: |
| sent to other relays, MB/s | 10.5 | 3 | 1.54 | 1.58 |
| written to disk, MB/s | 33.5 | 8 | 5.1, and 6.0 with merges in an earlier run | 5.5 |
| cores of the ledger and its store | 1.1 | 0.4 | 0.40, and **0.37 to 0.44** in the earlier runs | **0.78** |
| writes shed or repeated a second | 10,700 | 1% | 0 | 0.08 |
| a receipt at p99 in the worst second, s | 10 | 3.5 | 2.95 | **5.1** |
| the fleet's bill, s | none | 10 | 4.3 to 6.1 | 9.8 and **10.2** for this month |
| the same beside silent relays, s | | 10 | **11 to 19** | |
| one car's bill, s | 6.5 | 1.5 | 0.96 | 1.2, and **5** beside silent relays |
| `status`, s | 6.5 | 1.5 | 1.2 | 1.4, and **4.6** beside silent relays |
| a home that was away for 10 s is ready, s | 33 on one machine | 3 | **4.8** | |
| a lost metro's shards vote again, s | never | 60 | 107 of 127 homes in 25 s | **one was still missing after 179 s** |

All 360,072 cars outside the lost metro were billed their own counts to the byte. Those of the metro were short only by what they still held. No bill fell, and none failed, though one car's took 59 s during the healing.

## What stands in the way

- **Healing.** [Needless moves](moves-and-fibers.md) are gone: there were 121, where the last run had 202. Nearly all that was left after 25 s waited for one relay. Its machine took twice the others' time for the same work, and it shed 66,000 writes while its two threads were running or waiting for a core.
  It was to be the stand-in for nine homes, and was never passed over. Once the cars had gone it still took a shard in several seconds, with its store's thread at 0.6 to 0.9 cores, and we have not profiled that.
  This is not done, and is not out of reach: a relay that sheds writes could say so, as one with a failing disk does. Receipts took up to 11 s in the worst second of the healing.
- **A home's return.** In two earlier runs it served after 0.9 s, had its 222,000 missing rows after 2.7 s, and most shards after 4.1 and 5.0 s. Comparing 67,000 live cars with three sources is what takes the time. Meeting 3 s needs homes to keep what a fellow has missed, and that is not built.
- **Silent relays** cost each command 4 s before it gives them up, and more for each time that it tries them again. A command could remember them from the last one. That is not done.
- **This month's bill** is read 38 shards at a time, to bound its memory.
- **One thread accepts and one commits.** They took 0.23 and 0.17 cores, so by extrapolation they are full at 60,000 to 80,000 cars for each relay. Lanes by shard are not built.
- **Not measured:** commands with four million cars enrolled, and a close after an outage of 61 hours.

## What it costs elsewhere

A relay holds its live entries in memory, and had 675 MB, or 830 MB while it healed. A shard that stays sealed now holds a bill up for a minute or two before the bill says so.

## Three bills that the search had found

| seed | cause |
| --- | --- |
| 83000000307 | The bill is right. An undated attach has an undated answer, but the checker allows that only until any relay has given the car a date. We left the rule alone, since mending it would allow more. |
| 81000000059 | Two lost receipts of 127 bytes. Their relay was cut off, had syncs of 667 ms, and lost power 1.3 s later. With syncs of 300, 450, 550 or 900 ms the run passes. |
| 82000000907 | 1,792 bytes between a lone car and a relay that was cut off, of which both then lost their disks. No count survived. Without either of its two cuts the run passes. |

Each has an expected failure.
