# A fleet that was made anew inherited the old one's expiry dates

**Found by** a model that tested from outside. It is wren-7, and 0.6.0 has it too.

**How it showed.** After `restore --of-this-fleet`, `expiring --days 30` listed no car and exited 0, though the new credentials had 20 days left.

**Cause.** The backup's standings had the same cars and serials as the new ones, and rows merge by the later expiry.

**Fix.** That option leaves out the standings of any file that does not name this fleet.

**Test.** `FleetMarks.ItLeavesOutTheExpiriesOfTheOldFleetsCars` failed before.

**Cost.** A file of our own from before 0.7.0 loses them too under that option, until its cars next report.

**wren-8 is open.** Such a restore also leaves out what the old closers found, so a machine that kept its `stamps-seen` doubts the days that were closed since its last bill.
Keeping those findings would bring back the false doubt that leaving them out had mended, and no other fix was tried, for lack of time. The manual now says to move that file away.
