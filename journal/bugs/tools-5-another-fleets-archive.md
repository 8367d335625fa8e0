# `restore` took another fleet's archive

**Found by** a model that tested from outside. It is tools-5.

**How it showed.** The wrong archive on one relay changed a closed day from a sure 22,516 bytes to a sure 5,357.

**Cause.** No file said which fleet it belonged to.

**Fix.** Backups and archives carry [the fleet's mark](../fleet-mark.md), and `restore` refuses any other. A file of an earlier release has none. It is refused if it
has another statement of a day that the relay has closed.

**Test.** `FleetMarks.NeitherAnotherFleetsBackupNorItsFolderIsRestored`, `FleetMarks.AnArchiveWithNoMarkChangesNoClosedDayWithoutTheOperatorsWord`, and
`test_disasters.py`.

**What is left.** Another fleet's backup from before 0.7.0 is still taken if it shares no closed day with the relay. Nothing in it tells the fleets apart.
