# Dashes that came close together were taken for print

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as quill-3. Release 0.4.0 does not have it.

**How it showed.** On a drawn, unlit road at 119 km/h and 25 pictures a second, 7 of 350 frames were shown.

**Cause.** Runs that turned 16 times in 64 pictures counted as print, and one dash in eight pictures reaches that.

**Fix.** It is [that of quill-1](quill-1-print-and-dashes.md), which has the measurements. Dashes are now told by their travel, and the tester's three roads lose at most one frame.

**What is left.** Something that passes quickly behind a small gap is still taken for print, which `KnownBug.ATrainThatIsSeenThroughAGapIsTakenForPrint` shows.

**Test.** `StillDetector.CloseDashesAreNotTakenForPrintEvenStraightAhead` failed before.
