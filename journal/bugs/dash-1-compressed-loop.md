# A compressing camera that looped its old buffers was shown as live

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as dash-1. The mend of [glass-1](glass-1-dark-road-called-frozen.md) had caused it.

**How it showed.** At 1 Mbps, 300 of 300 pictures of a loop of four were shown, with no warning, while the car drove.

**Cause.** An older picture had to match within 2 grey levels, and the encoder's noise was more.

**Fix.** Older pictures get the same [measured tolerance](dash-7-slow-night-road.md) as the last. A second rule needs no scale: a road that goes by is nearest
to its last picture, so six in a row that are much nearer to an older one are a loop. The tester's case now shows 0 of 300. That entry has the other measurements.

**What lost, and wrong guesses.** The measured tolerance alone found 99% of the looping pictures that it was tuned on, and only 83% on other clips. With a sum of squares
as the distance, a wiper that came back made up to 60% of a healthy drive still, so each cell's part is capped. With 200 ms in place of six pictures, the tests' own
camera was still at 10 frames a second.

**Cost.** A made-up wiper with a period of exactly 1 s is withheld in 5% of its pictures, in a model of the detector. At 720p and 0.5 Mbps, a loop of 16 is still missed in
some scenes, in one for 94% of its pictures.

**A second attempt** came with [lens-1](lens-1-flickering-light.md). Loops of 16 and 30 at 0.5 Mbps or more now pass for live in under 1% of their pictures. At 0.15 Mbps
about 80% do, as before, and so does a frozen picture: the encoder never catches up with its source, so each picture differs from all others by more than a slow road does. We
searched 20 thresholds, and compared with 96 pictures in place of 32. The best that we saw still missed 75%, and withheld 5% of healthy pictures.

**On real cars.** A real highway at 960 by 540 went through x264 at 1 Mbps, while the car drove at 14 m/s. A loop of four gave 9 more frames and then none, and a loop of 16 gave 2. Release 0.4.0
showed every frame of the loop of four. The healthy clip was never withheld.

**Test.** `StillDetector.ALoopIsSeenThroughItsEncodersNoise` failed before. `KnownBug.ALongLoopIsMissedBehindAStarvedEncoder` shows what is left.
