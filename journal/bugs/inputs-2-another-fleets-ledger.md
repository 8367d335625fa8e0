# One relay with another fleet's folder spoiled the whole ledger

**Found by** a model that tested from outside. It is inputs-2.

**How it showed.** A fleet with 4,882 bytes was billed 85,403, and emptying the folder mended nothing.

**Cause.** No file said which fleet it belonged to.

**Fix.** `ledger.db` carries [the fleet's mark](../fleet-mark.md). A relay that finds another refuses to start, and has only read the file. One that appears under a
running relay is never used. A file of an earlier release is judged by the `city-in-use.toml` beside it.

**Test.** `FleetMarks.AFileOfEveryReleaseKeepsItsRowsAndIsThenOnlyThatFleets`, `FleetMarks.AFileWithNoMarkIsJudgedByTheCityBesideIt`, and `test_disasters.py`, which
rotates the fleet's key first.

**What is left.** A folder from before 0.7.0 that has no `city-in-use.toml` is taken by the first fleet that starts on it.
