# At a slow camera, a viewer heard only over cellular still kept the others' pictures reduced

**Found by** a model that tested from outside, as lane-1, in [the mend of meter-6](meter-6-unheard-viewer-reduced-the-others.md).

**How it showed.** At 10 frames a second, or 15 beside another stream, the other viewer's picture was reduced for 23 to 29 s of 30.

**Cause.** A viewer was behind if it lacked the last eight frames, or more on a shared channel. Such a viewer acknowledges once in 680 ms, which is fewer frames than that at a slow camera.

**Fix.** A viewer that the radio has not brought for a second is behind, whatever it has acknowledged. The tester's case now has 4.9 s at a stretch, and 11.7 s of 30.

**What lost.** A limit in time on its newest acknowledged frame would also catch healthy viewers of a slow camera on a crowded channel, who acknowledge only every sixth frame.

**Cost.** That of meter-6, at slow cameras too.

**Test.** `SlowCamera.TheLimitsHoldBesideAReceiverThatIsHeardOnlyOverCellular` failed before.
