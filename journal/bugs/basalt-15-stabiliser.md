# A stabiliser made a frozen camera live

**Found by** a model that tested from outside. It is basalt-15, and is open.

**How it shows.** A sensor froze at 90 km/h, and its camera's crop went on swaying by up to 2.5% of the width. About 70 frozen pictures were shown as live in 5 s, until every offset had been seen.

**Cause.** A shift of the whole picture changes its edges, and so counts as evidence of life.

**Why it stays.** A healthy camera that turns past a far scene gives the same pictures, for as long as the sway goes one way. That is longer than the 200 ms in which a freeze must be found. So a rule could only withhold both,
and `Evidence.ASceneThatIsRoughAllOverBelowAStripOfSkyGoesBy` demands such a sliding scene. We built none. It would have to find a shift to within a pixel, where only cells of 16 are kept, and a stabiliser also rotates.
A road that goes by is no pure shift, so such a rule may well be worth its cost. The requirements now say to turn stabilisation off.

**Test.** `KnownBugOfEvidence.AStabilisersSwayingCropOfAFrozenSceneIsNoLife`.
