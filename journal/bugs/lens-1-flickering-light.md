# A healthy camera under lamps that flicker was withheld as frozen

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as lens-1. The mend of [dash-1](dash-1-compressed-loop.md) had caused it.

**How it showed.** With bands of 5% from lamps that flicker at 100 Hz painted over a real clip, 0 of 150 pictures were shown, where 0.4.0 shows 149. At night a strobe left 58, and a
wiper 119.

**Cause.** A picture that was nearer to an older one than to the last was taken for a loop. Any periodic light does that, however far the road has moved. The light also
counted as noise and as contrast, which raised the tolerance until a dark road was lost in it.

**Fix.** A picture has come back only if its shapes have. They are compared in patches of eight cells in a row, with brightness, slope and gain taken out. The older picture
must win the patches' votes, and no three cells may have moved since by ten times the noise. The noise is measured on the same patches, against the nearest picture, and the
contrast is that of the dullest of the last 32. A starved encoder blurs shapes, so a picture also repeats if it is no further from those of 1 to 3 s ago than from recent ones.

The tester's script was not kept. Real cars that passed a flickering highway through showed 9 of 210 frames before, and 194 now.

**Measurements.** These are the detector's verdicts on 168 made-up cases of 150 pictures, which nothing was tuned on. They are other cuts of three real roads that the
tuning did use, by day, dimmed, and lit only by headlights. Depth, period and place of each light were drawn at random. Some are uncompressed, and the others went through x264,
x265 or MJPEG at 0.25 to 4 Mbps. A fault counts from its ninth picture.

| pictures | before | now |
| --- | ---: | ---: |
| healthy in steady light, but withheld | 0 | 0 |
| under lamps that flicker by 4 to 50% | 62.5% | 0 |
| under a flashing glare | 21.4% | 0 |
| under a strobe or an indicator | 19.6% | 3.1% |
| behind a wiper | 23.5% | 1.9% |
| frozen, but live | 0.2% | 0 |
| in a loop of 2 or 4 | 3.3% | 0.4% |
| in a loop of 16 or 30 | 14.3% | 0 |
| in a loop, under one of those lights | 5.2% | 8.1% |
| frozen or in a loop, with a [counter in the middle](glass-4-raw-camera-with-a-counter.md) | 92.9% | 1.0% |
| a single old buffer | 31% | 34% |

The mend of [link-8](link-8-a-line-of-print.md) has since raised the second row to 2.6%.

**What lost, and wrong guesses.** Two earlier sets of 339 cases were meant as the check. Each found a fault, and so became part of the tuning, beside the first 339.

- The votes alone, with the old tolerance, left 11 to 28% of the pictures under each light withheld.
- Judging by patches alone, without the cells, withheld 5% of healthy pictures in steady light, against 0.2%.
- Without the limit of ten times the noise, a wiper on an unlit road cost 33% of the pictures, against 9%. Its edges are shapes, and they do come back.
- A majority of four to one missed two loops behind a starved encoder that had been caught before. A simple one withholds no more.
- Comparing with older pictures also caught loops of up to 96, such as the tests' own camera. Those are recordings, and are shown as before. At first it also took
  pictures that have nothing in common for a loop, since all are equally far. So a recent one must be nearer than the last.

**Cost.** A loop under a flickering light, behind an encoder that is short of bits, is missed more often. The old rule withheld most pictures under such a light, whether they looped or not. A fixed
camera over a car park is still in 9% of its pictures, against 6.5%. A picture of 720p takes about 0.7 ms, against 0.55 ms, on a busy machine.

**Test.** `StillDetector.ARoadGoesByUnderLampsThatFlicker` and `StillDetector.AnUnlitRoadGoesByUnderAStrobeOrAWiper` failed before.
`StillDetector.ACameraThatHangsUnderLampsThatFlickerIsStill` guards the other side. `KnownBug.ASlowUnlitRoadLosesSomePicturesUnderAWiper` shows what is left: on a slow, unlit
road, an earlier picture with the same light can match within the noise.
