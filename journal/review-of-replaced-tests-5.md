# Fifth review of the tests that changed since 0.4.0

A model that wrote none of these changes read every change to an existing test or rig between 7dc70229 and 5e9dd537, and the new tests that use real time or threads.
It built nothing and ran no test, so each forecast comes from reading. The checker and the scenario files did not change. The verdicts are those of
[the fourth review](review-of-replaced-tests-4.md): (a) is as strict or stricter, (b) changed with the behaviour, and (c) is looser than it need be.

## Looser than need be

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| `KnownBug.ALagThatWaversOverMinutesAddsUpOrWearsAway`, which is new since 7dc70229 | In 245afc5b it lost its case of a 45 ms wave with 50 ppm of drift. | (c) | A new expected failure has that drift with a larger wave, but nothing ran the old case. It has since been restored as an expected failure: its error is 572 ms, and the limit is 120 ms. |

## Changed with the behaviour

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| The tests of undated rows in `reconcile_test.cpp` | Four tests became three, and the tests of subtotals say that no column is a date. | (b) | The command now asks where it used to guess. Every form of date that was refused still is, under three headings. The cases that went demanded a guess. |
| desk-9's expected failure, now `ALossIsDatedTooEarlyIfEveryHomeRestartsWithASlowClock` | The survivors' clocks are slow too. | (b) | The old scene is mended, and `LossDates.OneSurvivorWithARightClockIsEnoughThoughItHasRestarted` demands that. The row names what is left. |

## As strict or stricter

| Test | What changed | Verdict | Reason |
| --- | --- | --- | --- |
| The expected failures of J45 and K7 | They are restored. | (a) | J45 has its 20 s and 1% again, beside the run of 150 s. K7's text is that of fc05ff76, with 80 seeds. Both have rows. |
| `assert_served` and `assert_served_at` | They share `move_with_new_handshakes`, which starts a new stream if the relay has sessions. | (a) | [The test was wrong](bugs/test-of-a-move-waited-for-a-second-seat.md). Both counts must still rise, and 15 frames must follow. With a new stream it proves the keys, which is its purpose, but not the move of a running stream. |
| The displays of `tests/outside` | They listen before their cars start. | (a) | They hear more, and no limit changed. `frames.blank_ms_max` is only a figure. |
| `TileEncoder.NoSecondHasATenthTooMuchWhenTheCameraSpeedsUp` | It shares `spending_with`. | (a) | The scenes, the 990 ms and the 1.1 are the same. The encoder may now skip a picture, which this test does not limit, though three new ones do. |
| `LostDisks`, and the ledger's rigs `Homes`, `LateWitness` and `MixedCity` | They gained cases and options. | (a) | The defaults are as before, and no assertion was lost. |
| The tests that left `recovery_test.cpp` | They are in three new files. | (a) | No line was lost, and `thin_plan` moved to the rig. |
| Two tests of `references_test.cpp`, two of `test_reloads.py`, the still detector's dashes, and `shown` in `test_player_clock.py` | Their scenes became functions. | (a) | The numbers and the demands are the same. |
| `test_closing.py` and `test_ledger.py` | Each gained a check. | (a) | The old checks are unchanged. |

## Races in the new tests

| Test | Finding |
| --- | --- |
| `SlowMemory.ALostViewWaitsForNone` | No race was found. The output writes the lost view before it asks for the memory that is withheld, and what the threads share is atomic. The sanitizers' runtimes do not call the `madvise` that it replaces. |
| `outside.displays` | It fails if its own process stalls for 2.5 s before it sends the last two packets, since the filming ends at a fixed time. The other scenes bear far less. It does not run under the sanitizers. |
| The additions to `tests/programs` | The player's tests use computed times and fixed seeds. The two checks of the ledger read files that nothing is writing. A stall that sends the stream away during a move can still fail `move_with_new_handshakes`, as it could the old check. |

At 5e9dd537 every new expected failure has a row, every test that a row names exists, and all 20 patches apply.
