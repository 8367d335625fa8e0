# A stalled ffmpeg, a retried password, a second SPS and a capital scheme

**Found by** a model that tested from outside, as connectors-15, and by another as cabin-12d.

**How it showed.** A stopped ffmpeg hung the camera. Ten bad logins were made in 5 s. An unused SPS hid the camera's own. `RTSP://` needed no
`capture_delay_ms`.

**Cause.** The write had no limit, each request had a new memory of the camera, only one SPS was kept, and the scheme was compared with its case.

**Fix.** The write gives up after 3 s. The service keeps the memory. [Sets are kept by id](connectors-4-lost-pps.md). Any address needs the delay.
H.265 with intra refresh [cannot be joined](cabin-12c-h265-intra-refresh.md). The wait for a stalled ffmpeg is no longer blamed on a slow computer.

**Cost.** None that we know.

**Test.** `Hangs.test_ffmpeg`, `Ffmpeg.ACommandThatReadsNothingIsGivenUp`, `test_a_refused_password_is_not_tried_again_at_each_request_to_stream`,
`RtpDecoder.AnUnusedSpsDoesNotHideTheCamerasOwn` and `CarConfig.ANetworkCameraNeedsItsDelayHoweverItsAddressIsSpelt`.
