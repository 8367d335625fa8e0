# Streams that yield to a large one take their places back

**Since replaced** by [a later design](../queue-of-claims.md), which ends it.

**Found by** a model that tested from outside, as spoke-2. It is open, and release 0.4.0 has it too.

**How it showed.** Seven streams at 30 fps filled the channel and had had their 30 s. A car at 60 fps, which needs two places, was then asked for. Two streams yielded, and both began again
within about 1 s. So did the next two. The newcomer began at 18 s, when it was overdue and a third pair had yielded, where it could have begun at 5.7 s.
That happened in 3 of 4 runs at 4% or 10% radio loss. The promised order was broken, and the bound of 60 s held.

**Cause.** `Place::review_wait` counts an older waiting stream as one place until it is overdue. With two places free, the first stream to have yielded sees one to spare.
It has had room since it yielded, and the newcomer only since the second did, so it goes first. The other place is then of no use to the newcomer.

**What was tried.** The tester's idea counts an older stream at its whole size whenever that many places are free, or are held by streams that have warned.
We tried it in virtual time, on `FullChannel` of `tests/car/fair_queue_test.cpp`. Seven ordinary streams began 0.51 s apart, and one that cannot narrow came at about 36 s. Each row has 100 seeds.

| newcomer | loss | waits of over 8 s, today | with the idea | longest wait, today | with the idea |
| --- | --- | --- | --- | --- | --- |
| 2 Mbps | 0 | 10 | 0 | 17.8 s | 5.9 s |
| 2 Mbps | 4% | 15 | 0 | 17.8 s | 5.9 s |
| 2 Mbps | 10% | 26 | 0 | 17.8 s | 6.4 s |
| 2 Mbps | 30% | 61 | 7 | 33.7 s | 20.1 s |
| 3 Mbps | 0 | 12 | 0 | 33.7 s | 5.9 s |
| 3 Mbps | 4% | 35 | 0 | 34.0 s | 5.9 s |
| 3 Mbps | 10% | 56 | 0 | 34.0 s | 6.1 s |
| 3 Mbps | 30% | 88 | 12 | 34.0 s | 33.9 s |

The others' longest wait in the 70 s of a run moved by 0.2 s at most, except at 2 Mbps and 30% loss, where it rose from 17.7 s to 22.7 s.
The test below held with the idea, and the other tests of `Sharing`, `TwoWarnings` and `FairQueue` still passed.

**Why it is not in.** It came too late to be tested from outside, and changes to the channel have often brought new bugs. It has not run on real cars, in the fault search,
beside 0.4.0, or among cars that are out of each other's range.

**Test.** `KnownBugOfSharing.AStreamThatYieldsToOneThatNeedsTwoPlacesDoesNotTakeItsOwnBack` is expected to fail. Its second stream yields 0.3 s after the first, so it needs no loss.
