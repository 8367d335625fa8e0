# Monthly limits, and a stop that reaches running streams

**Decision.** A car keeps its own limit by its own count. A limit that cars share is kept by steps: each car may be one step ahead of a reading of the ledger
that left room. A stop pauses the repair path inside its stream. An operator's key may sign settings. This stands.

## The problem

The cap bounds a stream, and nothing bounded a month: at 40 kB/s a SIM's 1 GB lasts seven hours. `repair = false` waited for the stream's end, so a running stream went on at
16 to 21 kB/s for the minute that was watched, while `status` said that every car had the setting. All of it needed `fleet.key`.

## Stopping inside a stream

| option | why not, or its result |
| --- | --- |
| End the stream, and offer the next without repairs | It is three lines. But every driver in the fleet loses the picture at once, and on a full channel may lose the place. Not built. |
| Go over to the purses of a stream without a path | A purse assumes that nothing else has spent in its 10 s, so it would have to wait 10 s or pass the cap. Going back needs the same care. Not built. |
| **Pause the path, and keep the budget and credit** | The cap holds by the code that always held it. The sender's notice already had a cause of refusal, `repairs_off`, so no layout changed. |

So `repair = false` from the fleet is now a pause too, and the policy's `asks_without_repair` is gone. In virtual time, no repair leaves later than 3 s after the relays have the setting,
and three stopped cars spend under 1 kB/s together.

## A shared limit

Nothing can keep a shared limit exactly and also repair while cut off, so the question is only how the excess is bounded. These were reasoned about, and only the last was built.

| option | the excess | why it lost |
| --- | --- | --- |
| Split it evenly among the cars | none | That is `car_limit`. Heavy users starve beside unused bytes. |
| Each relay stops when its last reading says so | unbounded while cut off | |
| The same, and it stops when the reading is old | rate x age | It makes all repairs depend on the ledger within a minute, even on a month's first day. |
| Each relay has a share of what is left | what is left, over the number of relays | Relays would have to count for each group, durably. |
| Cars tell their counts, and relays gossip them | a step for each car | A limit that is set in mid-month would lack all parked cars, and it is a second ledger. |
| One relay reads a sure bill for all | the same | Relays would need a reader's rights, so a stolen one could read where every car has been. |
| **One home sums each shard from its own store, and each car has a step** | a step for each car | |

The same table gives a car its total again after a lost disk, so that needed no second mechanism.

Two wrong guesses were caught on paper:

- *"Steps from any reading under the limit are safe."* Two sides of a partition can each advance their own cars, and each spend all that is left. So a home tells only of shards in which it
  reaches a majority, and a reading needs all 256. Steps are counted from the reading before the one that showed room, which orders them.
- *"The ceiling is the ledger's figure and a step."* A stopped car's questions raise that figure for ever. So the ceiling freezes when the pool closes.

A step is a twentieth of the limit over the number of cars, and at least 2 MB. At the cap that is 50 s, of which half is the margin for the way through the ledger.

## The reserve

A car at its limit must still ask relays. Halving the pace as the reserve halves seemed natural, but that decays exponentially, and 50 kB are gone in 40 minutes. The rule that stands has no state,
so restarts cannot reset it: ask while more is left than a quarter of the reserve, and another quarter times the share of the month that remains. The first quarter is for a car whose clock says
that the month is not over when the other car's says that it is. A car that asks day and night under 1 GB is never silent for 15 minutes.

A limit that is set below what is already spent would have left no reserve, and a mistyped "1 MB" would have silenced the fleet for the month. Such a car gets a reserve on top.

Writing the count ahead by 64 kB, against crashes, was dropped: the margins add up, and a car whose count is ahead of the ledger by most of a step is barred for good. The ledger's word corrects a crash instead.

## The lesser key

A new role would not fit the two bits that name one in a car's concerns, and operators' keys are already enrolled, renewed and revoked. So they sign settings. A slip has no room for a credential, so that goes first as
a record of its own. A thief can sign version 2^32 - 1, so revoked settings count as none, at relays and at cars.

With two folders, the fleet's would have been "behind" after every operator's change, and refused to deliver renewals. So the edition carries the file's text, and an unchanged folder takes the later one.

## What the fault search found

The first tests drove cars that are ticked every millisecond, and 120 drawn seeds passed. `sim --search --limits` wakes a car only by its own timers. It failed 2 of its first 1,100 seeds, and one of those fails with no limits too.
The other, seed 791, was 310 bytes short, and showed two bugs:

- A paused car handed in no other car's deposit, and then only one each 5 s. It now asks again within a second while it holds one.
- A stream that began paused had no timer, so on a clean radio its sender never looked at new settings or the new month. No promise that the search judges covers that; it was seen in the records.

After both, 1 of 1,500 seeds fails, the same 309. The search's limits are small, and its runs short. A planted bug that never paused at a limit passed 40 seeds, since few cars spend a whole reserve,
so `tests/sim/limits_test.cpp` pins where repairs stop.

## Promise 5 under limits

A car that says that it is barred has no path meanwhile, and `limit_rule.cpp` believes it only if the settings and the meter agree. A quarter of the search's seeds draw limits.

Short runs were not the main reason why the planted bug had passed. Sizes were judged only in runs within one month and with at most one wrong clock. But the usual midnight is a new year's, and half of all groups have wrong clocks,
so two of 19 sampled runs were judged to their end. Now the size of the clocks' error counts, and most seeds with limits move midnight away and last 8 s longer.

| planted | caught by | first at seed |
| --- | --- | --- |
| the path never pauses at a limit | `repair_while_barred` | 5 |
| the car never says that it is at its limit | only by its lost path before that change, and by `not_barred` after | 142, then 94 |

The longer runs failed seed 37 of `--limits` with `video_figures`. The car was right: 251 frames of its first run and the 451 that it held are the meter's 701, to a frame. The checker had taken the ledger's sum of both runs off
the second run's held count. For a barred car it now sets the earlier runs' frames apart, by the meter.

## A partition, on real processes

`test_limit_partition.py` now does this under a limit of 6 MB, whose stated excess is 8 MB. The carrier counted 10.0 MB.

Five relays and two streams of two cars ran in network namespaces on a shared machine, under a fleet's limit of 12 MB, whose stated excess is 8 MB. After 8 s, two relays and one stream were cut off from the rest for 90 s.
That stream stopped at 1.5 MB a car, and said that no relay could tell what was left. The other went on until the ledger showed 12 MB. The settled bill was 14.4 MB: the excess is mostly what the cut-off cars had not been able to report.
