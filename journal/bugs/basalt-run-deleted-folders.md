# `run` and `demo` deleted folders that were not theirs

**Found by** a model that tested from outside. It was a lead of basalt's.

**How it showed.** `sidelink demo --out DIR` deleted `DIR/disks` and `DIR/views` with all that was in them, and exited 0.

**Cause.** It took any folder of those names for an earlier run's.

**Fix.** It refuses them unless that folder has an earlier run's `run.json`.

**Test.** `RunCommand.DeletesNoFolderThatNoRunMade`.

**Cost.** None.
