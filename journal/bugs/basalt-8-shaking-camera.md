# A camera that shook was taken for one that shuffles

**Found by** a model that tested from outside. It is basalt-8 and basalt-9, and is only partly fixed.

**How it showed.** In a car that had driven before, a camera that bobbed by two rows in 360 lost its first 3 s. Under a wiper as well, it lost four fifths of a day road.

**Cause.** After a start or a doubt, each of the last four pictures must be less like the newest than the one after it. A camera that bobs comes back to where it was five pictures before.

**Fix.** Each of those distances loses the share that goes if the older picture is moved up or down by up to three of 180 strips. Judged by the benchmark's program, the finder's highway then lost only the five pictures of any start, where it had lost 93 of 221.
The finder's case of basalt-8 holds, with 210 shown. No more stale pictures passed on the 17 shuffling cameras that we tried: 2 after a restart, and 5 from over two minutes before.

**What is left, and what lost.** The finder's wiper scene has 245 of 400 pictures live, where it had about 160. Its hedges change so much that all four distances are alike, and in a doubt the least disorder counts.
Allowing a tenth there gave about 340, but 16 stale pictures passed in place of 5. Allowing it only while no sketch echoes by 0.3 passed 7, and by 0.2 gained nothing. So neither was kept. A slow road that shakes is still withheld too.

**Test.** `Liveness.ACameraThatShakesIsNotTakenForOneThatShuffles`, and the expected failure `KnownBug.ACameraThatShakesOnASlowRoadOrUnderAWiperIsTakenForOneThatShuffles`.
