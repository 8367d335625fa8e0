# A drive's trace ended after a minute without the radio

**Found by** a model that tested from outside. It is review-5.

**How it showed.** It had no row for the next 360 frames.

**Cause.** A header far from the last was never believed, and only a believed one could move that on.

**Fix.** It is believed once a frame three later agrees with it.

**Cost.** Those three frames are traced as lost.

**Test.** `DirectTrace.GoesOnAfterALongBlackoutButNotAfterOneStrayHeader`.
