# A frozen H.264 camera was shown as live

**Found by** a model that tested from outside, as pictures-10.

**How it showed.** 359 of 359 pictures of a frozen sensor had no warning, with the manual's own encoder settings.

**Cause.** Pictures had to be identical. An encoder with rate control goes on refining a still picture, and starts again at each key frame.

**Fix.** `StillDetector` compares 80 by 35 cell means with those of the last 32 pictures that were new. A picture is new if four cells moved by over a
sixteenth of its contrast, held between 2 and 6 grey levels. After 200 ms with none it is still, until ten new ones come. The top and bottom ninth
are left out, for a printed clock. A still picture is withheld while the car's fixes say that it moves, and otherwise carries a flag in each frame,
unless it is uncompressed and has fresh noise. One flat grey is not judged.

**What lost, and wrong guesses.** A tolerance of 3 levels found a noisy forest at 1 Mbps still in 13% of its frames, and one of 6 in 94%. We first
used 6 for every picture. The tester's darkest road, which is a day clip dimmed to headlights, was then still in 87 of 120 frames while it moved. With
2 levels it never was, but a dim, noisy, frozen picture at 1 Mbps was warned of in only 46%. It now gets 3: 11% and 83%, in a model of the detector.

The first tolerance was chosen on the highway clip and two stills. The real clips below, from public repositories, were not used for that. The night
clip was looked at again, dimmed, when the tolerance was tied to contrast.

| clip | frames called still |
| --- | --- |
| three at night, moving | 0 of 983 |
| a highway by day, moving | 0 of 817 |
| a fixed camera over a car park, with cars passing now and then | 585 of 905 |
| two frozen day stills, each at four x264 settings | all from the 6th to the 14th on |

**Cost.** A healthy camera on a car that stands before a still scene is shown under the warning, or withheld if it is passed through: 585 of 905
frames of a fixed camera over a car park. We had no real clip from a car at a light. 6900bc2 withheld none of these frames. A camera that freezes is
unwarned for 200 ms, and up to 630 ms with a starved encoder. A counter that is printed in the middle of the picture hides a freeze.

**Test.** `StillDetector.*`, `FreezeJudge.*` and `test_dead_camera.py`. We also looked at the frozen picture that came out, under its strip.

The counts of the real clips were taken again after the mends of [glass-1](glass-1-dark-road-called-frozen.md) and
[glass-7](glass-7-refinements-pass-for-movement.md). The car park's had been 538.
