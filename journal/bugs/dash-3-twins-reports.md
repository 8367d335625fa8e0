# A second camera's reports stopped the first one's video

**Found by** a model that tested from outside, as dash-3, and by another after our first mend, as wire-6.

**How it showed.** With a second camera of the same SSRC, 54 of 330 pictures were shown, and the status asked for reports.

**Cause.** The mend of [connectors-11](connectors-11-second-camera.md) looked at the addresses of RTP only, and its test's twin sent no reports.

**Fix.** While the camera sends, reports with its SSRC count only from its RTP's port or the next, or else from where its first came.

**What lost, and wrong guesses.** At first the reports' address was held only once a twin's RTP had been heard. A twin that began with a report then
took its place.

**Cost.** A camera whose reports alone move to another port is without them for up to 10 s.

**Test.** `Rtp.test_a_second_camera_with_the_same_ssrc_is_ignored_too`, whose twin now sends reports, and the testers' cases.
