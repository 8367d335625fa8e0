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
