# Review of the rules and tests that changed since 0.5.0

**Covered.** Every change to a checker rule, test, promise or CI step from dfdec98e to 8e596735. The reviewer is a model that wrote none of that code, and went by the
diff. No file in `scenarios` changed, nor did the ledger's random models.

**Method.** Where a check had gone, the old one was run on the new code. If it held, it came back. If it failed, it became an expected failure. That found more than reading did.

## Looser without need, and restored

| what | finding |
| --- | --- |
| `Slews.OfAnyPartySizeAndRate...` | It was replaced by jumps of 10 ms or more, but passes unchanged on all 24 seeds: 2.3 ms late at worst during a slew, and never after. Both tests now run. |
| The outside `pictures` scene | Its film was a loop, so six of its seven roads had to bear the warning. Only 3 s could show a false warning, and the freeze began under a warning that already stood. Each drawn road is now new, and the old rule holds. |
| `ACavlcSliceThatIsCutShort...` | It tried one cut in 37. Every cut holds, and takes 17 s. |
| The lab's relays | They were given the list of credentials, so no small scenario queued a stranger. Odd seeds that kill no car now go without it. 200 fresh seeds from 9900001 pass. |
| `LostUplinks.OfAThinStream...` | Its convoy went from two cars to three, which hid a sender that never asked a relay. That is mended (d4aa33c4), and both sizes run. |
| `.ci/tidy` | A file that was edited during a run got a pass for its earlier bytes. It now gets none. A changed header is noticed, whether or not it has been built. |

## Worse than 0.5.0, and now expected failures

The first three scenes were run on 0.5.0, where they hold. The last two were passing tests of its own.

| what | finding |
| --- | --- |
| A retired fleet key | The test was narrowed to records from cars. From a file or a relay, a retired key revokes members and adds a fleet key, whose operators are then believed. Merging forks in any order needs an old folder's records to count, and nothing tells those from a thief's. A retirement that lists the keys which it spares might. |
| A short pause of a viewer's clock | After a pause of 10 ms, on a journey of 16, deadlines are still 6.9 ms late 4 s on. They were 1 ms early. It is the price of keeping a bound through slow feedback. |
| A CAVLC slice with bytes after its end | It is passed through, and was refused. |
| A strobe on a slow unlit road | A compressing camera has 117 of 120 pictures withheld, and had none. The test had been turned into one of a direct sensor's noise, which any scene passes. |
| A stuck buffer | Three or four healthy pictures after it are withheld too. |

## Limits whose proof falls short

| what | finding |
| --- | --- |
| Fixes that scatter by 2 m | The proof accounts for one miss in 700, and we miss 36 leaders in 400. The test's 30 s had become 120. The old expected failure is back beside it. |
| A pipe's reader that pauses inside a picture | Its stream could be cut at the deadline, so this is a choice. It is an expected failure again. |

Eight remainders that were known only by reading now have expected failures: three of fixes without a time, an old folder with a slow clock, an old disk that returns
before any bill, a try at a relay without the list, a fragment before a refused one, and a modem that is routed by a firewall's mark. The old disk has since been mended (0549d924).

## Accepted

| what | verdict |
| --- | --- |
| Promise 5, `thin_stream_spent`, its outside twin and the failover test | Looser, so that revocations are heard. Only handshakes pass, at a bounded pace, and the cap is judged as before. The lab's fleet has no records, so no search pays for their questions. |
| `wrong_day`: an undated attach's answer, and a first uplink within 1 s of a step of all clocks | Looser, as promise 4 allows: only the day can change. The second had no test of its bounds, and has one now. |
| `video_figures`: time asked of a halted sender | Looser by at most 12 s for each halt, and stricter before the first offer. No rule about totals of bytes changed. |
| `References...FeedbackIsLate`, 300 ms for 250 | As strict. At 250 ms it demanded reduced frames, which only a bug had caused. That delay now has a test that allows none. It checks for missed frames only in the first 60 s. |
| The ledger's losses, restores and witness | Stricter: a doubt lasts until its day is named, and the old checks follow. What went tested the deleted sums, or running relays of 0.4.0. Old files are still tested. |
| Restores after every disk is lost | Justified, since a backup ends no doubt. They assert the doubt first, and keep their figures. |
| Scenes of a standing car, such as one person or a train | Looser, by promise 1: without evidence a picture is marked. Every test of a freeze or loop keeps its scene. An exact buffer from long ago is marked in a standing car, and was withheld. |
| The two tests of a red light | Looser for fixes without a time, which equal those of a hung source. A `Limit` test now shows that loss. |
| `ReportAges` and the gpsd test of a clock that is set back | Gone with the reckoning of lag. `GnssTimes` is as strict between cars that both give times. |
| The camera clock's step of 5 ms | The new test can fail: with drift never followed, it gives 5.3 ms against its 3. It allows 4 s where other steps get 2.2, and frames only seem older meanwhile. |
| The player's clock and faults, and the fence | Stricter. |
| Stalled outputs and a killed car | The same scenes, now asserted as proved limits. |
| Bars read from row 24, and H.265 slices without SAO | The same limits. The other form is refused, and that is tested. |
| A try of 76 bytes for 64 | Its origin takes 11. The least rates and the cap did not move. |
| `TellsWhichBilledDatagramsLeft`, the sender's share of the cap, `reconcile` | Replaced by comparisons with what arrived or was billed, or by refusals. A datagram that another program pushes out of a queue is a listed bug. |
| Forks, record exchange, members and reloads | As strict, but for the retired key. |
| A real run's handoff | It is excused only by a recorded gap in capture, and its simulated twin must always hand off. |
| `SharedClock`, `TileEncoder` and `DetailedScene` | As strict, or stricter. |
| Tests of peers from before 0.5.0 | Gone with their code. The refusals are tested with made-up messages. |
| Players of passed-through video, in the programs' tests and the outside check | They now ask the time, since their cameras are unverified, and a frame's size has the mark's 13 bytes. No limit moved. These tests no longer show such video reaching a player that does not ask. |
| Rows that a replica holds or copies | Still exact, with one more for each shard's beginning. |
| The verdict, the report and the demo | New words and figures. No clause changed. |
| `.ci/run` and `.ci/lint` | No step is dropped, and small machines no longer lint only recent commits. |

## Planted bugs

All 20 patches apply and compile. The search caught 12 of its 13 from seed 1, ten of them within 50 seeds. `ledger-superseded-vote` took 118, and
`ledger-woken-process` 403. It missed `relay-count-not-carried-on` in 400 seeds, as it has [since 0.4.0](review-0.4.0.md). `tests/ledger/planted.sh` was not run.

## A second reader, up to 5c910ed6

Another model read this review's own changes and the later ones, and ran nothing. It found one test that is looser: a recorded gap in capture
excuses a real run from having any handoff. It should demand one in an unbroken stretch. Seven statements of the documents claimed too much, and were corrected.
