# `reconcile` compared an archive's days with the carrier's rows of all days

**Found by** a model that tested from outside, as flint-1. Release 0.4.0 has it too.

**How it showed.** With `--backup ARCHIVE` and no period, an exact carrier's file differed for every car. One with only another month's rows, of like amounts, agreed and exited 0.

**Cause.** The bill was narrowed to the archive's period, but the two CSV files had been read before that, for all time.

**Fix.** `filter_of` narrows the period itself, so every reader gets the same one.

**Cost.** With an archive, a carrier's file that has other columns now needs `--date-column`, as it does with `--month`.

**Test.** `test_a_close_under_load_is_killed_raced_repeated_and_restored` now reconciles its archive, and failed before. The tester's script holds.
