# `restore` could not mend a damaged file

**Found by** a model that tested from outside, as operator-10.

**How it showed.** It exited 2, and `status` said that the disk might be full.

**Cause.** It merged into the damaged file.

**Fix.** It checks the file, sets a damaged one aside, and keeps each car's day that can still be read of it. `status` names damage.

**Cost.** Each restore first reads the whole of the relay's file.

**Test.** `Restoring.ADamagedFileIsSetAsideAndWhatIsSoundInItIsKept`.
