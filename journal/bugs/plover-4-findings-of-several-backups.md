# Restored findings put whole days in doubt

**Found by** a model that tested from outside. It is plover-4 and plover-5, which were never released.

**How it showed.** After a disaster, `doubt` made a day that 0.6.0 had closed a lower bound, if two backups were restored. It did so too with the days of a fleet that this one replaced.

**Cause.** Two backups wrote their starts under one key, and a merge kept the count of one and the list of the other. The old fleet's statements had found stamps, so no backup gave them the new fleet's.

**Fix.** The key of a list of starts depends on those starts, and the lists are joined. `restore` leaves out another fleet's findings.

**Test.** `Stamps.SeveralBackupsVouchAsOneDoes` and `FleetMarks.ItLeavesOutTheStampsThatTheOldFleetsClosersFound`.

**Cost.** None.
