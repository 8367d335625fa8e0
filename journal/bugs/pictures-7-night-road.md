# A night road was withheld once its camera slowed down

**Found by** a model that tested from outside, as pictures-7.

**How it showed.** 0 of 50 pictures were shown at 10 a second.

**Cause.** The test for an empty picture grew with the measured interval.

**Fix.** It never asks for more than at the configured rate. We looked at the picture that came out: a road in headlights.

**Cost.** Such a stream may fall below its floor, and then gets no repairs.

**Test.** `TileEncoder.ADarkRoadIsNoEmptierWhenItsCameraSlowsDown`. Its first picture was too bright to fail without the fix; now 33 of 60 are withheld.
