# What the last fixes of `sidelinksink` missed or broke

**Found by** a model that tested from outside. They are tansy-1 to 7, 9, and 11 to 13. The tenth is [a logo from a file](logo-from-a-file.md). MPEG-TS was found by reading.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 1 | A camera whose clock was 0.1% slow had no video after a lag of 20 s. | No drift was allowed during a lag. | The loss that the seconds before it showed is allowed, for as long as it goes on. | `RtpLagTest.ASlowClocksVideoIsBackOnceALagHasGone`, and `RtpLagTest.AnEarlierRiseWearsNoLagAwayThatStandsOrWanders` for the other side |
| 3 | Two small logos side by side ended the video. | Their heights were added. | A row counts once. | `test_logos_side_by_side_share_their_rows` |
| 4 | `videorate drop-only=true` got no video. | Only the element's type was read, though it then keeps the stamps. | That property is read. | `test_not_if_that_only_drops_pictures` |
| 5, 6 | MPEG-4 was shown damaged, and up to 430 ms old. | RTP was known by a pad's template, which may take any rate. That depayloader also calls every picture a key frame. | The pad's caps are read. MPEG-4's picture type is read, and another codec's flag counts only once it has been seen to vary. | `test_nor_is_mpeg_4_whose_depayloader_marks_no_key_frames` |
| 7 | With a copy of one packet in 100, 11 of 240 pictures were shown. | A copy counted as a loss. | One of the last 64 packets that comes again is passed over. | `test_copies_of_packets_are_no_losses` |
| 9 | A USB camera's H.264 showed 71 damaged pictures in 9 s. | A damaged picture was dropped, and those that built on it were not. | Nothing passes from a gap in the driver's numbers to a key frame. | `DriverChain.NothingIsWholeFromAMissingPictureToTheNextKeyFrame`, and the finder's script on the real element |
| 11 | Bumps of 25 ms wore a lag of 150 ms away. | Each was forgiven as a clock's step, and came off the real lag when it ended. | No step is forgiven on top of a lag. | `RtpLagTest.BumpsWearNoStandingLagAway` |
| 13 | An odd stamp in a stall sent 14 pictures of up to 499 ms. | The four pictures before `v4l2src`'s restart were believed. | They are dropped from the first. | `DriverStamps.ItsPicturesAreInDoubtFromTheFirst`, and the finder's script on the real element |
| MPEG-TS | Its pictures were sent, with nothing to show a loss. In our four pipelines none was damaged: two gave no video, and two ended at the loss. | Its demuxer stamps pictures anew, and its depayloader marks no key frames. | It is withheld with a warning, as sidelink's own input refuses it. | `test_mpeg_ts_is_withheld` |

**Cost.** MPEG-TS, RTP at another clock rate than 90,000, and codecs whose key frames are not marked get no video through the sink. A V4L2 camera's H.264 begins at its second key frame.
A sound one whose delay varies loses each picture that is one frame old to within 0.3 ms.
A camera whose clock is set back during a lag has no video until the pipeline restarts: `KnownBugOfRtpLags.AClocksStepDuringALagIsForgiven`.

**What is open.**

- tansy-2: a camera that gets 20 ms slower by degrees loses its video, though its pictures are in time. The sink dates a picture by the newest packet, so one that waits in a decoder could lose its lag, and only the limit of 15 ms bounds that.
  Undoing the cause would bring back kestrel-11's late pictures. We tried no fix. `KnownBugOfRtpLags.PicturesThatAreInTimeAreShownAfterASmallRise` shows it.
- The rest of tansy-1: a clock's loss is not measured in a camera's first 5 s, or where jitter hides it. `KnownBugOfRtpLags.VideoIsBackAfterALagThoughItsSlowClockWasNotMeasured` shows it.
- The rest of tansy-11: a lag that creeps by under 15 ms between two bumps is lost with each. Giving a forgiven step back at a later fall would end the video of a camera whose clock did step, and we did not build it.
  `KnownBugOfRtpLags.OneThatCreepsBehindBumpsIsSeen` shows it.
- tansy-12: a sound camera whose delay wanders up to one frame was restarted up to five times in 25 s. Trusting it after one restart, or asking for a sudden change, would let kestrel-9's backlogs through for such a camera, so we tried neither.
  `KnownBugOfDriverStamps.ACameraWhoseDelayWandersUpToOneFrameIsNotRestarted` shows it.
