# A source with no floor had a negative sum to lend

**Found by** a model that read the code of 0.4.0. It is part of K11.

**How it showed.** It never did, because its one caller bounded it.

**Cause.** `Budget::lendable()` took the bytes in flight off an income of nothing.

**Fix.** It stops at zero.

**Cost.** None.

**Test.** `Budget.HasNothingToLendWithoutAFloor`. Of K11's untested clocks, a V4L2 driver's unflagged stamps now have a test in `test_cameras.py`, which found
no fault. Sockets' stamps under a slew are still tested only as part of the outside check's scene `slews`.
