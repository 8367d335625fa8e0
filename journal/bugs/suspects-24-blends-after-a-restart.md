# A blending camera's old pictures passed after a restart

**Found by** a model that tested from outside. It is suspects-24, and is only partly fixed.

**How it showed.** One or two of 450 shuffled pictures were shown as live.

**Cause.** A blend of two old pictures is like neither one's sketch. The echo that finds it was measured only against the last two minutes.

**Fix.** The echo is measured against the nearest sketches too, and a run begins in doubt. [The decision](../noise-and-print.md#blends-of-sketches) has the measurements.

**What is left.** A fault's first picture or two, and some dim ones. A wiper echoes as strongly as those do.

**Test.** `Liveness.BlendsOfShuffledPicturesOfOverTwoMinutesAgoAreFoundUnderAWiper` was an expected failure. `KnownBug.UnderAWiperAHealthyPictureEchoesItsPastMoreThanABlendWithAnOldOneDoes` still is one.
The finder's ffmpeg is now refused for [its reports](maple-8-impossible-reports.md), so a copy of the case gives it the manual's options. It held in one of two runs, and showed three pictures in the other.
`Liveness.NoneOfTheFirstBlendsAfterARestartIsLiveInAnyShuffle` is new.

That ffmpeg is [accepted again](../understated-reports.md). The unchanged case then held in four runs of four, and its control in one. No rule on blends was changed, so its earlier failure may come again.

## A second attempt

We recorded seven measures of each picture of 48 blending cameras that was called live. What told a blend best was the echo that three columns in four reach: 0.37 to 0.44 in a fault's first picture, which none of 6,371 healthy ones reached.
So an echo of 0.34 there now raises a doubt, if the picture has also changed 1.15 times as much as the last. And at 10 pictures a second, a run's third picture was judged before any order could show. A run with earlier sketches now waits for five.

| stale pictures called live, of 3,600, before and now | seed 611, which was tuned on | 612 | 613, first run after the last change |
| --- | --- | --- | --- |
| in a running car | 13 to 7 | 4 to 2 | 5 to 1 |
| with a restart as the fault begins | 2 to 0 | 4 to 3 | 0 to 0 |

No more of their healthy pictures were withheld in any of these. All are of one highway clip, so the cost on other footage is not known. A slow camera loses up to two more pictures after a restart.

That echo alone took seed 612's 4 to none, but withheld healthy pictures under heavy print, which a test demands. So did the echo with a demand that a blend suit the picture a tenth better than the last one does.
Blends of pictures of which only sketches are left are not helped: 12 of 3,600 passed before this change. So the bug stays open.

`Liveness.UnderAWiperABlendWithAnOldPictureIsFoundByItsEchoInEveryColumn` and `Liveness.NoneOfASlowCamerasFirstBlendsAfterARestartIsLive` failed without these rules.
