# The encoder overshot when its camera sped up

**Found by** a model that tested from outside, as pictures-3.

**How it showed.** A second had 143% to 190% of the rate.

**Cause.** Frames were sized by an interval that followed the camera by a sixteenth a frame.

**Fix.** A frame after a short gap is sized by that gap, three in a row set the interval, and no frame aims at more than the second has left.

**Cost.** None that we know.

**Test.** `TileEncoder.NoSecondHasATenthTooMuchWhenTheCameraSpeedsUp`.
