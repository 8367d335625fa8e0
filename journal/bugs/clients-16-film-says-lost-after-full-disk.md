# The film said VIEW LOST for video that a full disk had not kept

**Found by** a model that tested from outside. It is clients-16.

**How it showed.** 13.1 s of a film of 27 s were red, though the driver had video throughout.

**Cause.** A picture with no room to wait was dropped without a mark.

**Fix.** Its empty entry takes its place, with an allowance of its own.

**Cost.** Up to 30 MB more memory, after many hours of a full disk.

**Test.** `RingFiles.WhatHasNoRoomToWaitLeavesItsStandIn`.
