# A `restore` that was run again dropped what a damaged file held

**Found by** a model that tested from outside. It is quartz-2.

**How it showed.** The first run met a full disk. The second exited 0, and left 2,861 of 21,591 bytes.

**Cause.** The damaged file was renamed first, and only the run that renamed it read it.

**Fix.** What can be read goes into a new file first. The damaged one keeps its name until that is whole.

**Test.** `Restoring.WhatIsSoundInADamagedFileOutlastsRestoresThatRunOutOfRoom`.
