# Fourth review of the tests that changed since 0.4.0

A model that wrote none of the changes read every change to an existing test, rig or checker between fc05ff76 and 7dc70229, and skimmed the new tests.
It built nothing and ran no test, so each forecast of a pass or a failure comes from reading. The verdicts are those of [the third review](review-of-replaced-tests-3.md):
(a) is as strict or stricter, (b) changed with the behaviour, and (c) is looser than it need be.

## Looser than need be

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `Reports.ASendersCountOfAnIdleStreamsSpendIsTheBill` (J45) | It is a plain test, and runs for 150 s in place of 20. | (c) | The old test did compare counts of different ages. But 1% now hides over seven times as many bytes, and [the old scene still fails](bugs/J45-senders-count-read-high.md), 3% low, with no test or row. To restore it, keep the 20 s as an expected failure with a row, or compare both counts at one moment. |
| K7's expected failure, now `KnownBugOfThinStreams.OneOfTheReceiversGoesSecondsWithoutARescue` | It makes three repairs late, in place of searching 80 seeds with the checker. | (c) | The row says that one or two suffice, and no control shows that the scene passes with none. So it could go on failing after a real mend. To restore it, keep the old test beside it. |

## Looser, and restored during the review

The first three were restored in 785bb7a5, and the last in 0c96112f. The checker and the meter are again exactly those of fc05ff76.

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `clock_doubt` in `direct_video_rule.cpp` | The best bound drifted until the deadline, and gave up 2 µs for rounding. | (c) | [The argument](bugs/J49-just-in-time.md) is sound: a car that allows for 500 ppm and is never late needs that margin. But the checker was 2 to 27 µs looser, where it may only become stricter, and the promises name neither the drift nor the rounding. It also took the margin from the product's `ClockBound::loosening`, so a car that gave up more was excused more. The old line is back. |
| `KnownBug.AFrameIsWithheld...`, for a while `SlowEncoder.EveryFrameIsShown...` | It had 25 convoys for 1.6 s, in place of 4 for 10 s. | (c) | The runs were shortened to end before a failure that remains, in 1 seed of 200. The old scene and its ten seeds are an expected failure again, with J49's row. |
| `KnownBug.ALateFrameHoldsUp...`, now `StalledSender.ALateFrameDoesNot...` | All frames have one size. | (c) | The checker does convict a large frame that nothing held up, but no test or row said so. And only unequal frames need [the doubled decoding time](bugs/K9-late-frame-held-the-decoder.md), so nothing guarded it. A case of `LateFrame` now does, and the old scene is an expected failure under J49. |
| `ledger-woken-process.patch`, `ledger-close-own-statement.patch` | The code around them changed, for the second before fc05ff76. | (c) | Neither applied without fuzz, so `tests/ledger/planted.sh` would have stopped at them. Every planted bug applies now. |

## Changed with the behaviour

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `ARunOfEquallySlowFeedbacks...` (search-2) | It holds the feedbacks up itself, in place of searching 400 seeds. | (b) | It shows the same cause, is still an expected failure with a row, and also demands that the first 700 ms lose nothing. |
| `KnownBug.ALossIsDatedBySlowClocks...` (desk-9) | The survivors restart too. | (b) | The fix counts the time that has passed, and the old scene only stepped the clocks. A plain test now lets midnight pass, and the row names the restart. |
| `test_a_clock_that_is_set_back_in_a_gap_does_not_end_the_position` | It demands the words that the car offers no position, in place of "gives fixes". | (b) | Fixes must still resume, and the car offered none before either, as lens-3's row says. The name promises more than the test shows. |
| `UnheardSender.HasAPlaceWithinAMinute` | It became an expected failure, which waits the whole minute for one frame. | (b) | Its fix [was undone](bugs/lane-2-passed-on-offers-reach-too-far.md). The demand is the promise's, and meter-5 has a row. |
| `Layout.Offer` | The golden bytes have one more flag. | (b) | It also reads the flags of 0.4.0. |

## As strict or stricter

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| The meter and the channel's census | For a while they ignored an offer that its signer did not send. | (a) | No car sent one before. It would have counted as the viewer's own claim and clock message. Its bytes and airtime still counted. The change went when viewers stopped passing offers on. |
| The seed loops of `shared_channel_test.cpp` | They share `judged_seeds`. | (a) | The scenes, the demands, and the 3, 10, 20, 30 and 60 seeds are the same. |
| `RadioRange`, `Reserve` (K7) and the rig `Recovery` | They moved out of `recovery_test.cpp`. | (a) | The text is the same. J37's test, which stayed, gained an outage of 10 s. |
| The former expected failures of search-2's slow join, K8's quick relay and glass-4's two lines | They are plain tests. | (a) | Each keeps its scene and demand. No other test of the still detector changed. |
| The former expected failure of pace-1 | It is a plain test, at seven phases. | (a) | The first phase is the old scene, with the same 2 s. A slower cell has an expected failure and the row. |
| `assert_served` | It first moves both cars to another site. | (a) | The test was wrong: cars that are already at the site make no handshake. It demands the same attach, seat and 15 frames. |
| `test_an_examples_own_pictures...` | It reads standard output, in place of standard error. | (a) | The log goes there, so its first form could not fail. |
| `ADisplacedHome` and `Restoring.AnArchiveWithAnAdjustment...` | They gained a restart, and four more periods. | (a) | The old cases come first, unchanged. |
| `ModelCity`, `LedgerModel` and `lose_every_disk_and_restore` | Hellos can be rewritten, two searches are new, and two copies of a step became one. | (a) | No draw, seed or invariant changed. |
| `car-never-leaves-relay.patch` | Its context is new. | (a) | It plants the same bug, and applies again. |
| `silent_outages`, the mocks, and the rigs of `references_test`, `fair_queue_test`, `procedures_test`, `query_test`, `usage_test`, `mixed_city_test`, `test_dead_camera`, `test_hangs` and `test_strangers` | They gained options. | (a) | The defaults are as before, and no assertion was lost. |

## The known issues and the expected failures

At 7dc70229 every test that a row names exists, and all 78 expected failures have a row.

J27 and J42 left the list, though neither was explained. Seeds 88301519, 88300814 and 88302713 of [the last search](search-after-0.4.0.md) fail, and are assigned to no row.
