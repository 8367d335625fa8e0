# A fleet that was made anew could not restore its backups

**Found by** a model that tested from outside. It is larch-5, and was never released.

**How it showed.** `restore` refused the old fleet's backups, even with `--of-this-fleet`. It broke no promise, but 0.6.0 took them, and the manual calls for a new fleet after one kind of theft.

**Cause.** A backup names its fleet by the first key, and a new fleet has another.

**Fix.** That option now admits such a backup, unless it has another statement of a day that the relay has closed.

**Test.** `test_a_fleet_that_is_made_anew_takes_its_ledger_along`, which was an expected failure, and now compares the bills too. `FleetMarks.NoWordLetsAnotherFleetsArchiveChangeAClosedDay` has the limit.

**Cost.** The option can now let in a stranger's backup that shares no closed day.
