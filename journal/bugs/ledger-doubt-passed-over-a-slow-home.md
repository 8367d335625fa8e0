# `doubt` passed over a slow home's record of the loss

**Found by** `test_three_emptied_disks_that_were_not_restored_are_named_by_the_bill`, which failed once on a crowded machine.

**How it showed.** `doubt` exited 0, and the next day's bill still asked for the last day in doubt.

**Cause.** By the code, and as the new test shows. Each home records a loss by itself, so `doubt` asks them all. But a command asks a home whose writes are slow only as a last resort, so that one's record got no last day.

**Fix.** That question is now always a last resort.

**Test.** `Stamps.TheLastDayIsNamedForALossThatOnlyASlowHomeHasRecordedYet` failed before.

**Cost.** `doubt` waits some seconds more for a relay that does not answer.
