# `sidelinksink` missed a source's change of stamps, and wore a lag away

**Found by** a model that tested from outside. They are kestrel-9 and 11.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 9 | After one driver timestamp that was 40 ms early, later stalls showed pictures of up to 499 ms. | `v4l2src` then dates pictures by when it reads them, less one frame. | It is restarted once five pictures in a row are one frame old to within 0.3 ms, if earlier ones were not. | `DriverStamps.ASourceThatBeginsToStampAtReadingIsSeen`, and the finder's script on the real element |
| 11 | A lag of 100 ms was withheld for 40 s, and then shown. | The allowance for a slow clock was taken off every lag. | None is made while pictures are withheld for their lag. | `RtpLagTest.ALagThatHasGrownAndStandsIsNotWornAway` |

**Cost.** A sound camera whose pictures come to be exactly one frame old is restarted each time. A slow camera clock that lost 15 ms while a lag stood ended the video, which [a later change](tansy-1-to-12-sink-again.md) mostly mends.

**What lost.** A smaller allowance would only show the same lag later. Restarting every camera whose pictures are one frame old would restart a sound one for ever.

**What is left.** Such a camera's change of stamps is not seen, and neither is one in a camera's first five pictures. `KnownBugOfDriverStamps.NotIfItsPicturesWereAlwaysOneFrameOld` shows the first.
