# Four lines of print hid a freeze

**Found by** a model that tested from outside. It is inputs-4.

**How it showed.** The print changed in 164 of 720 rows, which the requirements allow, and about half of the frozen pictures were shown as live.

**Cause.** Rows were counted in whole bands of 16. Each line touches part of a band at either edge, and changes the downward steps of the band above.

**Fix.** A band that has changed counts only with those of its four strips that had a part in that. [The decision](../noise-and-print.md) has the measurements.

**Cost.** The pictures of the last two minutes take 55 MB in place of 29.

**Test.** `Evidence.FourLinesOfPrintWithinAQuarterOfTheRowsAreNoLife` was the expected failure. `PrintWithinAQuarterOfTheRowsHidesNoFreezeOrLoopWhereverItLies` is new.
