# A dim, noisy loop can pass once after a restart

**Found by** our benchmark. It is open.

**How it shows.** On [footage that nothing was tuned on](../held-out-cameras.md), one of 18 faults behind a noisy link passed 26 of its 75 pictures after a restart. A drawn slow road at dusk passes 39 of 60.

**Cause.** A sketch sums whole bands, and in such a picture the sums are mostly noise. The old sketch is then barely nearer than the picture of a moment ago, and the run barely suits its sketches better forward than backward.

**What we tried.** Forward had to be better by 15%. With 8%, the drawn road still passed 22. With no margin it passed 14, and that margin is what keeps a full memory from matching live pictures by chance. So neither was kept.

**Test.** `KnownBug.SketchesMissASlowDimLoopUnderFreshNoise`.
