# Review of the tests that changed since 0.4.0

A model that wrote none of the changes read every change to an existing test between 6900bc2 and 73f4d87, and the changed copies of the testers' scripts.
Nothing was built or run, so each forecast of a pass or a failure comes from reading.

Verdict (a) means as strict or stricter. Verdict (b) means that the old test asserted a bug or a behaviour that was changed on purpose, and that the new one is
as strict as the new behaviour allows. Verdict (c) means looser than it need be, or changed to make a failure go away.

## What came of it

The first table is as the model wrote it. Seven of its twelve were then restored: the accepted loss, the stalled reader, the camera's jump (but for the 5 ms
step, whose ages are 4.7 ms too high), the roles' stalls, the viewer's bill, the emptied disks and the horizon. `test_rtsp` waits for a frame that was received.
The limit of two thirds is back as an expected failure.

The rig had told its senders not to listen first, because four tests failed when they did. They now listen. Two of the three `Outsider` tests had found
[replaced-1](bugs/replaced-1-altered-joins.md), and the third [replaced-2](bugs/replaced-2-offer-of-an-unknown-run.md). All three pass unchanged.

`SlowRelays.AreAllPassedOverAtOnce` was wrong. With listening, every datagram of its trace is the same and 72 ms later, because the sender's round of calls begins
later. It allowed 750 ms from a fault that happened to come 186 ms before a call, so 564 ms from that call. It now allows 560 ms from the call, demands the call
within a round, and tries four phases. Its author has had no second reader.

The outside check's parked, moving and re-encoded cameras now report once a second. The others send no reports, as in 0.4.0. It passes so.

The search now draws a sender that is rolled back just after an outage, in 1 of 40 seeds that last no weeks. It catches `relay-count-not-carried-on` at seed 115, so
that bug's own scenario is gone. `ledger-skipped-catch-up` no longer compiled, because `patch` had put its line in the wrong place. It and four others that
applied only loosely were made again, and the scripts now allow no fuzz.

The three scripts are left as they are.

One more test was replaced after this review. `test_reconcile_lists_the_sim_that_differs` wrote amounts such as `1128,000`, and expected them to be read as thousands
under `--decimal-mark point`. Those are now refused, so it failed whenever a car's bill was over 999 bytes. It now splits each bill into amounts under 1,000.
A second model, which wrote none of it, checked that change, and its verdict is (b). The three marks must still give the exit codes 0, 1 and 2, on the same totals,
and the test now also needs a SIM's rows to be added. Only the refused spelling is gone, which was no valid number of thousands.

## Looser than need be

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `tests/support/street.h`, under the `Street` and `Trip` tests | `Plan` sets `listens_first = false`. | (c) | Three `Outsider` tests failed once fixed streams began to listen first, and the rig was changed without the cause being traced. Shipped cars listen, so an outsider's effect on the first 70 ms is untested. To restore it, write `car::Policy policy;` again. That probably fails, so the cause must be found and mended, or marked as an expected failure. |
| `tests/sim/planted_bugs.py`, `relay-count-not-carried-on` | The bug is sought in a scenario of its own, in place of the random search. | (c) | The script exists to show that the search finds each bug, and the search still misses this one (K10). To restore it, have the search draw that story, and keep the scenario as an extra. That fails until the search changes, so K10 is only partly fixed. |
| `Recovery.AReceiverWithNoDownlinkLeavesAThinStreamsBudgetToTheOthers` (new in this release) | Its limit went from two thirds of the repairs to half, after it got 29 of 44. | (c) | The limit was lowered because the test failed. To restore it, add `repairs[0] * 2 / 3` as an expected failure. It gave 29 where 30 were needed, so it probably still fails. Another expected failure already records the same bug. |
| `test_accepted_loss`, from `test_replicas` | The total is read only after two waits of up to 150 s for a sure bill. | (c) | The old test demanded every byte as soon as the disks were back, with site 3 out of reach. To restore it, make that query before `await_sure`, accept exit code 1, and demand the total. That probably passes. The waits could also be nearer to the model test's 45 s. |
| `test_players`, `test_a_reader_that_stalls_gets_no_old_road` | A stall of 0.5 s became a wait of up to 30 s for a line in the log. | (c) | Ending the stream is the intended fix of J16, but its time is no longer checked. To restore it, sleep for 0.5 s, demand the end of the pipe, and then look at the log. That probably passes, since the output gives up after 200 ms. |
| `CaptureClock.AJumpOfTheCamerasClock...` | Without reports it no longer bounds the age from above for any jump. With reports its tolerance went from 3 to 5 ms. | (c) | Only small steps back need a report now. To restore it, demand `most_from(ages(300, arrival, stamp), 100)` within 3 ms of the lag for jumps over 150 ms, which probably passes. A tolerance of 5 ms cannot see the jump of 5 ms, so give it only to the jumps that need it. |
| `tests/outside/video.py` and `scenes/pictures.py` | Each frame is preceded by a truthful sender report. | (c) | The cameras now need reports, but 30 a second is far kinder than a real camera's one in 5 s, and timestamps alone no longer have to show a lag. To restore it, send no reports and set `require_reports = false` for some convoys, and report once a second for the rest. That probably passes. |
| `RunCommand.RolesStartedApartMakeOneRun` | Recorded stalls are added to the frames that were due, without limit. | (c) | Crediting stalls is the right fix of J59, but senders that stalled throughout would pass. To restore it, cap the credit at a fifth of 540, as the neighbouring test does. That probably passes, also under stalls of 300 ms. |
| `test_operator`, `test_frames_missed_while_the_sender_had_repairs_off...` | The bill of zero is demanded only of the sender. | (c) | The viewer now asks about revocations (keys-1), but its bill has no limit at all. To restore it, bound that bill by about 290 bytes for each 5 s begun, with some room for a second question. That probably passes. |
| `test_lost_disks`, from `test_replicas` | Only restored disks are tried. | (c) | Demanding the doubt after a restore is right (J1), but the case of three disks that were merely emptied was dropped from this test, and the model still has it. To restore it, loop over both cases and expect exit code 1. That probably passes. |
| `HorizonFinder.ASteepHillWidensIt...` | It learns for 180 s in place of 40, and the long slope is gone. | (c) | The old test asserted pictures-15, but a longer history makes it easier for a hairpin to leave no mark. To restore it, run both 40 and 180 s, and again demand both rows after 13 s of slope. That probably passes. |
| The scripts `domain_change_hides_a_loss`, `undone_site_takes_entries_along` and `restore_doubles_an_old_adjustment` | They accept any exit code from the bill. | (c) | A warning now exits 1, but these would also pass a warning that exits 0. To restore them, demand exit code 1 exactly when there is a warning, as the closing scripts do. That probably passes. |

## Changed with the behaviour

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `test_rtsp` | It waits for a first frame, and later starts a reader. | (b) | Both follow from intended changes, but the first wait comes before any reader exists. It can end only because `frames_shown_total` counts the first frame before learning that nobody took it. If that frame comes before the wait begins, the test times out. It should read the pipe until a road comes. |
| `Road.ABurstOfThreeSecondsKeepsTheView...` | The leader is 80 m ahead, not 40. | (b) | At 40 m a braking car could be behind us (cabin-9). With one fix a second, 80 m is near the least that is safe. |
| `fixes_test` and `test_ahead` | First moves are at 5 or 9 m/s in place of 3, turning round is at 9 in place of 6, and creeping needs 200 m. | (b) | A slow first move may be in reverse (K4). The speeds lie just above the new thresholds of 4.5 and 8 m/s, and slower moves are now asserted to give no heading. |
| `capture_clock_test` | The `counted` cases are gone, and standing timestamps are never fresh. | (b) | The option showed stale frames (K3), and was removed. |
| `film.h`, `rtp_input_test`, `test_rtp` and `test_cameras` | They set `require_reports = false`. | (b) | Their cameras and assertions are as before, and new tests cover the default. |
| `scripted_camera`, `mock_camera` and `scenes/lags.py` | The first sends reports, the second counts frames, and the third no longer demands a camera without reports. | (b) | A loop of two pictures is now a frozen camera, and a camera without reports is withheld. The six such cameras in `lags` now show only that. The RTSP tests of lags keep reports off. |
| `HorizonFinder.ACarThatStandsForMinutes...` | The band may widen while the car stands. | (b) | It must still hold the road's row, and close on it within 4 s. |
| `tile_codec_test` and `fuzz/tiles.cpp` | A partial frame is refused, and the fuzzer makes mostly whole frames. | (b) | The old test asserted J8. The fuzzer's threshold is the same, and it still makes some partial frames. |
| `pictures_test`, `view_test`, `file_readers_test` and `Csv` tests | A pipe is reached through a playlist, warnings are joined, paths are absolute, and `6.125` is ambiguous. | (b) | They follow connectors-13, the rule that no warning hides another, review-6 and operator-4. |
| `test_cameras`, `test_the_sender_hears_why...` | It was split in two. | (b) | A viewer with the wrong codec no longer joins (clients-17), and both ends' messages are still checked. |
| `test_seen`, `ring_files_test` and `horizon_memory_test` | Outputs have a reader, the ring is bounded by time, and the test waits for a file. | (b) | The old ones asserted clients-3 and clients-8, or relied on a wait for the disk that could hang. |
| `Sharing.AStreamThatCannotNarrow...` | The stream waits on a full channel. | (b) | The old test asserted J41, and its later checks are kept. |
| `KeyCommands.TheFleetKeyRotates...` and `test_upgrade` | Members are renewed before `--finish`. | (b) | The old tests asserted keys-8. A credential of the retired key must still be refused. |
| `EmptiedDisks`, `MissingSite`, `Damage` and `test_dates` | A restore leaves a doubt, returned disks end it, a warning exits 1, and a table is renamed after opening. | (b) | They follow J1, J2 and closing-9, and still demand every entry. |
| The checker's tests with `drive_with_easy_losses`, `AFrameThatNoCameraHadCaptured`, `NoStreamStarts...` and `AStreamBeginsWith...` | Their records were completed, or they expect a second violation. | (b) | Stricter rules convicted the old records, and no old assertion was lost. |
| `Billing.ACarCountsTheDownlinksThatCameBeforeItsGreeting` (new in this release) | Its losses begin later. | (b) | Its scene had stopped coming about. It still demands that the scene occurs, and an exact count. |
| The fault search | One seed in 25 draws a longer run with a long hold. | (b) | The new fault was asked for. The other seeds are drawn as before. |
| The two scripts of closing-3 | They no longer expect a new city to work while a site is late. | (b) | That is the cost of the fix of closing-1, and the changelog should give it. Nothing is acknowledged meanwhile, so the script of the hidden loss now exercises little. |
| The scripts of closing-2, operator-11 and the close during a restore | They read figures at exit code 1, use another archive folder, or close again. | (b) | Their totals are as exact as before, and that of operator-11 is more so. |
| The camera scripts | They set `require_reports = false`, and two night scenes have a trace of noise. | (b) | A noiseless loop is now a frozen camera. Their author saw both night scenes still fail on 6900bc2. |

## As strict or stricter

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| The other tests in `tests/check` and `tests/outside` | The allowances of 2 ms, 100 bytes and 14 s are gone, rescues are owed up to 85% of the cap, `ahead` excuses nothing, and `lags` runs. | (a) | Each convicts more than before. The allowance of J51 is now an expected failure. |
| `usage_test`, `accounts_test`, `unsent_test`, `budget_test`, `send_order_test`, `journey_history_test`, `camera_test` and `driver_record_test` | They follow new interfaces. | (a) | They assert the same things, and one also checks the disk. |
| `LedgerModel`, `ClosingModel` and the tests of stores and released files | They share a loop of seeds, forbid warnings, and add format 4. | (a) | The seeds and their numbers are the same. The model skips a write-off only where a relay's file lacks that site. |
| `RunCommand.CarsInTheirOwnProcesses...` | Only the sender's stalls are credited. | (a) | The rate and the cap of a fifth are the same. |
| The rigs of the demo, key, replica and namespace tests | They moved to files of their own, and members in namespaces lose their capabilities. | (a) | No assertion changed. |
| Four planted patches | They were made again for the new code. | (a) | They plant the same bugs, but nobody has rebuilt them to see that they are still caught. |
