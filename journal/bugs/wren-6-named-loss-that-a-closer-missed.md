# A prompt close after `doubt` left the next day in doubt

**Found by** a model that tested from outside. It is wren-6, and 0.6.0 has it too.

**How it showed.** Three of five disks were lost, the operator named that day, and the timer closed it at once. The next day's bill then exited 1 for good.

**Cause.** Each home records a loss under an id of its own. `doubt` named all that it found at any home, but wrote back only their last day. A closer's majority could so miss one, and the day then seemed to have been closed before that loss.
If it missed them all, as in our test, the named day was even sure.

**Fix.** `doubt` writes the losses along with their last day.

**Test.** `Stamps.ACloseKnowsOfANamedLossThatOnlyOneHomeHadRecorded` failed before.

**Cost.** A few more rows in that one write.
