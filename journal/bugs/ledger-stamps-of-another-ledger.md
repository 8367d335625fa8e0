# A returning disk testified with the stamps of its old ledger

**Found by** `Refounding.OldDisksAreTakenInHoweverTheSitesHaveChangedSince`, once other messages had shifted its draws. That is its test.

**How it showed.** Two disks returned to a fleet that had begun again. A third, sound relay took itself for put back, and bills were in doubt.

**Cause.** A relay that joins another ledger clears its record. But its next hello still gave the last stamp that it had heard from the receiver in the old one.

**Fix.** It forgets those stamps as it joins. That costs nothing.
