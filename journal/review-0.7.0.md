# Review of the tests and rules that changed after 0.6.0

Models that had not written the changes read each changed test. Nothing was mutated. They found the rest as strict as before, or stricter.

| test or rule | what they found | what was done |
| --- | --- | --- |
| `programs.rolling_upgrade` | It is as strict for a fault that repeats, and weaker for one that does not. | [It stays](bugs/H3-upgrade-test-failed-by-chance.md). |
| `Spares.AViewerOfASenderWithoutRepairsPilesUpNoEntriesAndStopsAtOnce` | Five held entries in all had become five for each site. | The total is now 10, for the two relays that a car asks. **That is still looser than 0.6.0's**, and is a known issue. |
| The checker's `ledger.video_figures` | Its new allowance for pictures that a stalled camera dropped counted a pause twice. | A pause counts once. **The allowance itself is new**, and its reason was found sound. |
| `KnownBug.ShortReportsToManyRelaysKeepLeavingOutTheLastLeg` | Its one seed no longer shows the bug, so it tries 20. Any short bill satisfies it. | Nothing. |
| `WorkerThreads.LetInACrowdOfStrangersAndSaveItsReportsAndThenDrain` | It passed even if the relay never drained. | It has a bound on the time. |
| `KnownBugOfBriefCuts` | It had dropped the demand that the ledger settles. | That is back. |
| The unsigned city in `test_apply_verdicts` | It no longer tried a file of the same version. | That is back for cars. |
| `test_pipelines`, which is new | It allows 100 and 400 ms for promises of 50 and 200. | Nothing yet. |

Three cases from outside needed changed copies. ledger-5 names a `ledger.db-shm` that no longer exists, and heron-1's viewer must now read a frame's warning. Both copies were found as strict.
That of prism-4 follows the manual's new pipeline, and so proves only that the manual is mended.

## After 0a9ce050

Five models that wrote none of the changes read the tests that were changed or removed. They did not run them.

- **As strict:** the two halves of `test_witness`, which keep all 15 cases; the ledger's replaced tests; those of greetings, deposits and short reports, though `ShortReports` runs 6 seeds where the search ran up to 20.
- **Timeouts.** Only those of sanitized tests were doubled. They end a test that hangs, and judge no promise. Five tests had come within a quarter of theirs.
- **Found looser, and then tightened by their authors, with no second reading:** `test_cars_are_back_within_2_s_though_no_peer_answers`, the test of a pipe's deadline, that of a network source's backlog, and the expected failure of a clock that is set back.
- **Still looser.** `expect_known_breach_in_search` keeps a bug known if any of 60 other seeds of its scenario shows it, and the badly heard joiner has 100 seeds in place of 20. Neither guards a promise. The successor of the test of a parked car's keys gives it `credentials.csv`, and the reviewer also found the test of the signed city's mark weaker.
- **A sixth model** found `test_two_of_three_sites_are_retired_at_once` as strict, and the test of cars that are back within 2 s as strict for the shipped build. Under the sanitizers that one is looser: it leaves out the 0.4 to 0.8 s before the relay has its port.
- **Read by nobody else:** the ffmpeg cameras of `test_seen` and `test_dead_camera`, which now have options for true reports, and whatever changed after each reviewer's commit.

## After 2d1771f2

Models that wrote none of the changes read the changed tests and the checker's rules, and ran some of the seeds.

| test or rule | what they found | what was done |
| --- | --- | --- |
| `Simulate.CellularStillRescuesFramesWhenStreamsThatShareAChannelResend` (N27) | It demands the promises in 64 runs, where it did in one. But rescues need be only a 25th of resends, not a 20th, and cellular may make the median of missed frames a quarter worse, where it had to lower their sum. | **It is still looser** on those two figures, which no promise covers. The old demand held in only two of four blocks of seeds. |
| `SlowTurns.OneAtACrawlLeavesNoWrongHeading` | It covered 0.1 to 0.3 m/s for the half hour in which the rule behind thistle-2 stood, and now begins at 0.2. | The rest of that range is an expected failure. |
| `KnownBugOfTheSearch.AWholeFrameIsNotShown` | It had been removed while its bug lived. | It is back. |
| `ThreeViewers`, the lone viewer's tries, and late joins | Scenes that had been mended were dropped. | They are back as plain tests. |
| The checker's `stream_did_not_start` | It excused a doubt of clocks while a relay had failed. It also no longer catches key frames that always come late (K9). | Both are mended, the second [later](bugs/checker-late-key-frames-and-starved-streams.md). |
| The checker's census | It leaves out a stream that has been silent for 200 ms, also one that the radio starved. | It now counts a starved one. |
| The checker's doubt before a first notice | Seed 857001305 passed through it while its bug was open. | That bug has since been mended. |
| `KnownBugOfFramesDue` | It no longer asserts that two runs count alike. | That is back. |
| The requirement that a relay which can save nothing must not die | A fix is possible. | It is a known issue again. |
| The requirement of cores for each relay | Sizing is fair, but an overloaded relay delivers well under its peak, which is mendable and has no test. | Nothing. |

Of the two searched seeds with wrong bills, a second reader confirmed the proof for 77000000864 and refuted that for 78000000155, which is a known issue again.

The last reader found that `FoundSeed.AStreamDoesNotWaitBecauseANeighboursChannelIsFull` passed without its fix. It now runs three seeds that this reader saw fail without it.

## After 654be1e6

Four models that wrote none of the changes read the changed tests, and found the rest as strict or stricter.

| test | what they found | what was done |
| --- | --- | --- |
| `stream_did_not_start`, the census and `KnownBugOfFramesDue` | They are restored. The census now times a stream's end from when its last video was queued, which is a little earlier. | Nothing. |
| `KnownBug.AViewerGetsNoFirstFrameOnARoadThatFixedStreamsSwamp` | Its clause sees only a quarter of the seeds that have the bug. | The old count is back beside it. |
| `SwampedChannel.ReceiversHaveAPath…` | Ten seeds must keep the promises in place of two, and only two of them must still be swamped. | Nothing. |
| `FailedSync.NoOrderOfFailuresRestartsAndCheckpointsLosesWhatWasSaved` | It is as strict on what survives, and **demands fewer saves**. | [It stays](bugs/hazel-1-copied-ledger-never-synced.md). |
| `test_a_virtual_machine_on_a_tap_is_answered` | It **no longer covers** a guest without virtio headers, which is now taken for a VPN. | It is in the changelog. |
| `test_known_bug_a_car_that_starts_while_its_modem_is_reset_bills_what_was_flooded` | It would also pass on a low bill or a bad exit code. | Nothing. |

Nobody else read the changes to the `Lineage` fixture, to the helper of the sink's test of a lost packet, or to the scenes of a road at a crawl.
