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
