# What the fixes of sender reports and of the sink missed or broke

**Found by** a model that tested from outside. They are linden-1 to 6. All but the fourth came with those fixes, or were left by them.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 1 | Three reports that came 45 ms late ended a sound camera's video, also across restarts. | Only the first counted as held up, and the amount of an understatement never fell. | The hold is followed by the camera's own clock, and a quicker report takes back what the slower ones added. | `Understatement.SeveralLateReportsInARowAreNotHeldAgainstTheCamera` |
| 2 | Each skip of a sensor cost passed-through x264 the rest of its group. | Every gap of such a camera counted as a stall, for good. | Two gaps that no short step follows end that suspicion. | `CaptureClock.AnX264CameraWhoseGapsAreSkipsLosesNoPictureAfterTheSecond` |
| 3 | One slow picture after a clock's step ended the sink's video for minutes. | The second jump replaced the step that was to be forgiven. | Sudden changes add up. | `RtpLagTest.AStepIsForgivenThoughAPictureIsSlowMeanwhile` |
| 4 | A slow camera behind `imagefreeze` was sent as fresh. | That element stamps repeats anew, and the camera was taken for an overlay. | An overlay must be smaller than another input, and a camera behind that element is withheld. | `test_a_camera_whose_pictures_are_repeated_under_new_stamps_is_withheld` |
| 5 | Up to 50 ms of a picture's wait went uncounted. | What was tolerated was not taken off the stamp. | A picture is dated by when its first packet was due. | `RtpLagTest.WhatAPictureHasWaitedCountsInItsAge` |
| 6 | A leader that turned in fits was still shown. | Its stops diluted the mean velocity. | A true stop leaves the mean alone. | `SlowTurns.NorDoesOneInFitsAndStarts` |

**Cost.** After two skips, an x264 camera that stamps pictures as it reads them can again show one old picture at its first stall, as other encoders can (maple-12).
A jittery camera's pictures count as older at the sink, by up to 15 ms.

These fixes have had no further tester.
