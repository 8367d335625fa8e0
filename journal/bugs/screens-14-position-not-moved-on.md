# A scene's position was not moved on to the capture

**Found by** a model that tested from outside. It is screens-14.

**How it showed.** After a gap in the fixes, 60 frames had a place up to 7 m behind.

**Cause.** Without a heading, the last fix was sent as it was.

**Fix.** Such a fix is sent only while the car has driven less than its error since.

**Test.** `Annexes.AFixThatCannotBeMovedOnGivesNoPoseOnceTheCarHasLeftIt`.

**Cost.** Those frames have no location.
