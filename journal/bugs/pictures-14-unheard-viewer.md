# While a viewer was not heard, one lost frame spoilt all

**Found by** a model that tested from outside, as pictures-14.

**How it showed.** 0 of the next 90 frames were shown.

**Cause.** With nobody heard, every frame counted as decoded.

**Fix.** Then none does. If others are heard, the silent one gets a key frame each second.

**Cost.** Those frames are coarser.

**Test.** `References.NoFrameIsBuiltOnWhileNoReceiverIsHeard`.
