# A wooded lane was taken for a frozen camera

**Found by** a model that tested from outside. It is walrus-2, with walrus-6. Our fix of [inputs-1](inputs-1-noise-passed-for-life.md) had caused it.

**How it showed.** Trees and their shade moved over most of the picture, and none of 240 pictures was shown. With a black border, 239 of 240 frozen ones under noise were (walrus-6).

**Cause.** Noise was taken to be the typical change. That is movement if most of the picture moves, and nothing if much of it is black.

**Fix.** Typical changes explain at most 20 grey levels. More is put down to noise only if the quietest tenth of the tiles comes near it. The rule that leaves out unchanged tiles now holds for every camera, which also stops streaks.

**What is left.** A scene that is rough all over, and so dim that it changes by under 20 levels, is still withheld.

**Test.** `Evidence.ASceneThatIsRoughAllOverBelowAStripOfSkyGoesBy` and `ABlackBorderHidesNoNoise`. `StreaksOnAFrozenSceneAreNoLife` was an expected failure. Both of the finder's cases hold.
