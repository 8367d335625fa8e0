# A strobe or a wiper hides a slow unlit road

**Found by** a model that audited our tests. It is the rest of A30, and is open.

**How it shows.** Of 120 pictures of a drawn unlit road at a quarter of the speed, 117 are withheld under a strobe and 91 under a wiper. With neither, 55 are.

**Cause.** Such a road changes barely more rows than print may. A strobe adds steps to every row, which raises the allowance for errors, and its flashes come again as a loop's pictures do.

**What we tried.** We took each column's lower quartile off its cells, which removes the strobe's ramp. The strobe then cost nothing more, but the road itself lost 93 in place of 55, and the wiper 92. It was not kept.
Release 0.5.0 lost none because it took any change for life, and so [passed 61% of stale pictures](../liveness.md).

**Test.** `KnownBug.ASlowUnlitRoadLosesItsPicturesUnderAStrobe` and `KnownBug.ASlowUnlitRoadLosesSomePicturesUnderAWiper`.
