# A bill that waited for an old archive exited 0

**Found by** the project itself, which listed it as a limit (J2).

**How it showed.** Late entries for a day that 0.3.0 had dropped were unbilled, with only a warning.

**Cause.** No warning changed the exit code.

**Fix.** See [A bill that may be short](J1-doubtful-bills.md).

**Tallies.** Release 0.3.0 billed some late bytes as a sum, and dropped their entries. A later entry for that car's day may repeat them or be new, and nothing that was
kept can tell. The sum is still credited, so no byte is billed twice. But the day in which that happens is now unsure, for good, and names the car.

**Test.** `test_entries_whose_legs_the_release_dropped_wait_openly_for_their_archive` in `test_dates`, and `Restoring.BytesThatASumOfAnEarlierReleaseMayHide...`.
