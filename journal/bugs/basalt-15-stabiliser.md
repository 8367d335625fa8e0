# A stabiliser made a frozen camera live

**Found by** a model that tested from outside. It is basalt-15, and is fixed for most freezes, but not for loops.

**How it showed.** A sensor froze at 90 km/h, and its camera's crop went on swaying by up to 2.5% of the width. About 70 frozen pictures were shown as live in 5 s, until every offset had been seen.

**Cause.** A shift of the whole picture changes its edges, and so counts as evidence of life.

**Fix.** The last 32 pictures are kept at 320 by 180. The likest that is over 160 ms old is shifted and turned to suit the newest, by Lucas and Kanade's method, and their edges must still differ.
A road that goes by is no such movement. The shift is limited to 3.2% of the width, so a camera that turns faster past a far scene stays live, and so does a faster sway.

`bench/liveness/measure.py` now has cameras with a stabiliser. We had one clip, of a highway, so fresh seeds give new cameras but no new footage. The first three rows are of 24 cameras that only freeze.

| | before | now |
| --- | ---: | ---: |
| frozen pictures called live, of 1,672, with seed 603, which nothing was tuned on | 580 | 27 |
| their healthy pictures withheld by day, of 2,320 | 79 | 79 |
| and dimmed, of 1,152 | 388 | 404 |
| stale pictures called live behind a stabiliser in all kinds of fault, of 878, with seed 601 | 186 | 105 |
| healthy pictures of all its cameras withheld by day, of 10,440 | 898 | 898 |
| and dimmed, of 5,184 | 2,338 | 2,422 |
| frozen pictures shown by real cars, of 450 | 97 | 0 |

**Cost.** A verdict by edges at 720p takes 6.4 ms in place of 3.7 on a busy machine, and a frame's last piece waits for it. Night footage, a shaking camera at a crawl, and ARM64 were not measured.

**What lost.** Comparing at 640 by 360 passed 5 of 1,672 where this size passed 7, for 1.4 ms more. Skipping the comparison unless the move explains a tenth of the change saved 2 ms, but passed 22 pictures of two dim freezes in place of 5.

**What is left.** A freeze is sometimes found late. A loop of over 32 pictures has nothing to be compared with, and in a shorter one the coarse search can choose the wrong picture.

**Tests.** `Evidence.AStabilisersSwayingCropOfAFrozenSceneIsNoLife` was an expected failure. `Evidence.ARoadGoesByBehindAStabiliserUntilItsSensorFreezes` is new, and `KnownBugOfEvidence.ALoopBehindAStabiliserIsNoLife` shows what is left.
