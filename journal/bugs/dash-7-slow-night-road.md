# A healthy camera on an unlit road at town speed was withheld as frozen

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as dash-7. The mend of [glass-1](glass-1-dark-road-called-frozen.md) held only at highway speed.

**How it showed.** 69 of 300 uncompressed pictures were shown, and 0 of 300 over H.264. Release 0.4.0 showed all.

**Cause.** The tolerance was guessed from the contrast, and cells were rounded to whole grey levels. Such a road changes by about one level a picture. A
frozen forest behind a starved encoder changes by up to 18, so no fixed tolerance serves both. One short pause then cost ten more pictures.

**Fix.** The noise is measured. An encoder's errors are spread over the picture, and what moves at night is in a few cells. So the tolerance is twice the
step that nine cells in ten stayed within, in the worst of the last 32 pictures, held between bounds. Cells keep sixteenths of a level, and are counted
from their mean. Each still picture takes two new ones to make up for, up to ten. [Loops](dash-1-compressed-loop.md) have a rule of their own. The tester's
case now shows 291 of 300, and 283 over H.264.

**Measurements.** These are the detector's verdicts before and after. A fault counts from its eighth picture. 0.4.0 withheld no healthy picture, and found none of these faults.

| pictures | the clips that it was tuned on | clips that it was not |
| --- | --- | --- |
| healthy and moving, but withheld | 29.6% and 1.2% of 10,152 | 27.1% and 1.6% of 1,605 |
| frozen, but live | 1.0% and 0 of 7,684 | 0 and 0 of 1,395 |
| looping, but live | 29.3% and 2.7% of 12,656 | 2.0% and 0.5% of 2,790 |

The first set has four day clips, a real night clip, a car park and two stills. Some are slowed, or dimmed to headlights, and each went through x264 at 0.5 to 4 Mbps.
The second has other cuts of the same roads, mirrored, slowed or dimmed, through x265, MJPEG and other x264 settings. So it is new to the rule, but not a new road.
One more clip in it proved to be a single picture, and counts only among the faults. Most healthy clips are dark on purpose, and no day clip lost a picture.
A fixed camera over the car park is still in 56% of its pictures, against 63%. We looked at the dark roads, and at the loops that are missed.

**What lost, and wrong guesses.** Two earlier sets were meant as the check. Each found a fault, and so became part of the tuning.

- The step of the last picture alone left 12% of faulty pictures live, since a key frame's refinements outlast it. The median cell's step left 5%.
- A least tolerance of 2 levels withheld 9% of healthy pictures, against 2% with 1.5.
- Lamps that flicker raised the tolerance, and a slow dark road was withheld in 99% of its pictures. Counting from the mean made that 15%. It was 0 before.
- Without the bound for well lit scenes, a coarse first key frame was found up to 100 ms later than before.

**Cost.** The darkest roads still lose a few pictures, and one whose marks are only a few levels bright is withheld throughout. Nothing in such a picture tells it from a
frozen one behind an encoder. Fresh noise would, in an uncompressed one, but a frozen analogue source has that too.

**A second attempt** came with [lens-1](lens-1-flickering-light.md), which has today's rule. Of the faintest roads' pictures, 65% were withheld with a least tolerance of 1.5 levels,
35% with 1.25 and 14% with 1. But long loops then passed for live in 3% of their pictures, against 0.3%, so we kept 1.5.

**Test.** `StillDetector.ASlowUnlitRoadIsStillOnlyOnceItsCameraHangs` failed before. `KnownBug.ARoadThatIsTooFaintIsStillAlthoughItGoesBy` shows what is left.
