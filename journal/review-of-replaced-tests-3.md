# Third review of the tests that changed since 0.4.0

A model that wrote none of the changes read every change to an existing test, rig or checker between a206c244 and fc05ff76, and skimmed the new tests.
It built and ran nothing, so each forecast of a pass or a failure comes from reading. The verdicts are those of [the second review](review-of-replaced-tests-2.md):
(a) is as strict or stricter, (b) changed with the behaviour, and (c) is looser than it need be.

## The second review's five (c) rows

All five have been restored.

| Test | How it was restored |
| --- | --- |
| `Sharing.AStreamThatCannotNarrow...` | It demands that the stream yields while another waits. |
| `SwampedChannel.ReceiversGetTheirCredit...` | It demands a pass again. A second test asserts that its channel is swamped, and `CrowdedRadio.ReceiversGetTheirCredit...` drops every notice that follows a frame. |
| `has_room` | Either condition owes a rescue, and a test of the checker shows it. |
| `SharedChannel.StreamsThatKeepBeginningHoldNoOtherUp` | It runs 60 seeds. |
| `rolling_upgrade.py` | `make test-upgrade` fails on a skip. |

## Looser than need be

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `KnownBug.ASlowRejoinAfterAPause...`, now `KnownBug.ARunOfEquallySlowFeedbacks...` | It has no pause, and shows another cause. | (c) | A new test shows the fix for a silence of 3 s. But after one of over 6 s [a slow join can still cost a frame](bugs/search-2-slow-rejoin.md), and at fc05ff76 no test or known issue says so. To restore it, add an expected failure with 7 s of silence and a join that is held up by 46 ms, and name it under search-2. That was then done, by another model. |
| `KnownBug.AnEmptyLedgersBillTakesThousandsOfQuestions` | It was removed, with J31's row. | (c), restored | It would still have failed, and nothing counted a bill's requests in its place. Both are back in 086d0ac0. |
| `KnownBugOfSecurity.ForgedTriesDoNotPushOutARealOne` | Its two successors gave the real try an address of its own. | (c), restored | The old scene, with one address for all, still fails. It has an expected failure again in 086d0ac0, and J26's row names it. |

## Changed with the behaviour

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `Sharing.AStreamThatFallsSilentKeepsItsPlace...` | The place is kept for 600 ms, in place of 3.9 s. | (b) | The old limit was J54. A deaf car must still wait for 3.9 s, and the cost, a start beside a stream that a burst hides, is an expected failure with a row. |
| `KnownBug.ALossIsDatedByAMajorityOfSlowClocks`, now `LossDates.ALossReachesTheDay...` | It saves an entry, and loses the disks 6 s later. | (b) | It checks every second, with three and with five slow clocks. Sightings come with each hello, so the old timing probably passes too. What is left of desk-9 is listed. |
| `Standings.ACarWhoseKeyFileWasRenewed...` | The standing comes through a ledger, with the key that signed it. | (b) | The fix needs that key. The demand is the same, and a test of the real programs repeats it. |
| `Restoring.ACopyOfTheDayAfter...` | Its archive holds five days, in place of one. | (b) | An archive now refuses days that it does not hold (till-1). It begins on the same day, and both assertions are the same. |
| `KnownBug.ARecordedAttachWithoutADate...`, now `UndatedAttach.IsNotAnsweredAgain...` | It demands no answer, in place of one under the first day. | (b) | That bills less, and real processes show it too. A lost disk and an attach that never arrived are listed under J4. |
| `ReportAges.WholeSecondsThatAreLostInAGap...` | It covers 1 s, in place of up to 3 s. | (b) | Allowing more showed the car behind. The expected failure and lens-3's row now begin at 2 s. |
| `mock_camera.cpp` | Its noise has 24 bits, in place of 12. | (b) | Pictures are now remembered for an hour, and the old noise repeated after 4,096. A frozen camera's is unchanged. |

## As strict or stricter

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| The former expected failures of J47, checker-3, J54, J44, J18, cabin-11, K7, K8, search-1, wheel-1, glass-4 and dash-6 | They are plain tests. | (a) | Each keeps its scene, seeds and demand, or demands more. What is left of them has rows and expected failures. |
| The former expected failure of J29, now `OneLongBill` | It is a plain test, with more entries and filters. | (a) | The limit is still 20 lines, and the sum must be right. |
| `LedgerModel` | Its draws have a fixed order, and model-1's seed is a plain test. | (a) | The order is that of x86-64, so the seeds tell the same stories there. A direct test shows the fix too. |
| The fault search | Seed 117 was an expected failure for a while, and a failing seed reports every cause. | (a) | All 200 seeds must pass again. |
| `usage_rule.cpp` | Frames between two offers that were heard are owed. | (a) | It only narrows an excuse. |
| Two `TileEncoder` tests | They measure from frame 40, and allow 35 frames to recover. | (a) | Those are the limits of 0.3.0. |
| `.ci/run` and `Makefile` | Tests in virtual time run side by side. | (a) | Every suite still runs, any failure fails the run, and tests in real time still run alone. |
| The split of `tests/car/shared_channel_test.cpp`, and the rigs of `car_ahead_test`, `references_test`, `accounts_test`, `test_links`, `test_gpsd`, `test_outsiders` and `test_player_faults` | They moved or gained options. | (a) | No assertion was lost. |

## The known issues and the expected failures

At fc05ff76 every test that a row names exists, and all 69 expected failures have a row. Three mismatches were mended during the review: road-11 did not name one of its two
tests, what is left of glass-4 had no row, and K10 still counted two tests that had been restored.

`Recovery.AReceiverWithNoDownlinkLeavesAThinStreamsBudgetToTheOthers` is an expected failure without `KnownBug` in its name, so `ctest -R KnownBug` does not run it.
