# A viewer whose feedback was late kept the others' pictures reduced

**Found by** a model that tested from outside, as meter-1.

**How it showed.** What one of two viewers sent was 250 ms late, and nothing was lost. Every frame was a key frame, and the other viewer's picture was reduced for 25 s at a stretch.

**Cause.** Only a receiver that reported a burst could count as holding the others back, so the ration was never asked.

**Fix.** A receiver also counts once it has been heard for 400 ms without acknowledging any of the last eight frames. Those 400 ms are then charged too, if the picture is reduced.
The tester's case now has 4.7 s at a stretch, and 12.8 s in all.

**What lost,** on paper. Going by the acknowledgements alone would ration the first frame of a viewer that joins, or comes out of a burst. Going by their age on arrival misses
this viewer, which takes every frame for late and acknowledges none.

**Cost.** Beyond the ration, such a viewer gets about one frame a second made for it, like one with [a bad link](wheel-2-bad-link-shut-out.md).

**Test.** `References.TheLimitsHoldBesideAReceiverThatLosesNothingButWhoseFeedbackIsLate` failed before. `References.AReceiverThatJoinsIsServedAtOnceThoughAnotherHasSpentTheRation` guards the other side.
