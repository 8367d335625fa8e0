# The manual's fourth step put closed days in doubt for good

**Found by** a model that tested from outside. It is tools-1.

**How it showed.** Every disk was lost and restored. `doubt` on a second machine then made a closed day's bill exit 1 everywhere, although it had every byte.

**Cause.** That machine recorded a loss of its own, which touched every day that it had not itself seen closed.

**Fix.** A loss that has been recorded since the machine last looked also vouches for days: those within its reach that it does not touch. We first meant to record
nothing on a second machine. But disks that are put back can bring an older record with them, and an accepted loss can be made up, and either would then have dropped
a doubt. This rule proved [too wide](larch-1-later-record-ended-a-doubt.md).

**Test.** `Stamps.ARecordedLossVouchesForTheDaysThatWereClosedBeforeItAndNoLaterOnes`. `test_disasters.py` follows the four steps with the timer's machine, an
operator's and a reader's.

**What is left.** If step 3 is run first on a machine that does not close days, and no relay recorded the loss, the days closed since its last bill still stay in
doubt.
