# A second program that was refused deleted the running car's video

**Found by** a model that tested from outside. It is clients-18.

**How it showed.** All 2.5 MB went.

**Cause.** The record pruned its files before the folder was locked.

**Fix.** It touches nothing until the car has started. See [clients-8](clients-8-restarts-erase-the-record.md).

**Cost.** None.

**Test.** `DriverRecord.ACarThatDoesNotStartTouchesNothing`.
