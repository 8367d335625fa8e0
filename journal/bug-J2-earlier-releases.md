# A bill that waited for an old archive exited 0

**Found by** the project itself, which listed it as a limit (J2).

**How it showed.** Late entries for a day that 0.3.0 had dropped were unbilled, with only a warning.

**Cause.** No warning changed the exit code.

**Fix.** See [A bill that may be short](bug-J1-doubtful-bills.md). The credit for what 0.3.0 billed by a tally is still open.

**Test.** `test_entries_whose_legs_the_release_dropped_wait_openly_for_their_archive` in `test_dates`.
