# Reports that could not be true vouched for stale video

**Found by** a model that tested from outside. It is maple-8.

**How it showed.** A car withheld an ffmpeg camera that had fallen 300 ms behind. Once streaming or the car was started again, it showed 361 of those pictures in 13 s as fresh.

**Cause.** ffmpeg's reports count from when it opened its output. It had first probed its input for half a second, so they said that the frames came 171 ms before their capture. The car took any
age down to -30 s for evidence. An RTP input was also not given the car's memory of the camera's clock, which an RTSP one had.

**Fix.** A report counts only while the age that it gives is above -50 ms, and the status names the cause otherwise. One that was held up keeps the standing of the one before it, and timestamps
that reports have shown to run fast are allowed for. Every feed now has the car's memory, also one that passes H.264 through. The manual gives the options with which ffmpeg's reports are true.

**What lost.** The first offset could be kept on the disk as a calibration, which would spare that camera. But a camera that already lags when a car first hears it would still pass. A limit of zero would refuse
ffmpeg as most people run it: we measured -1 to -6 ms, and an earlier entry has -40.

**What is left.** [A later change](../understated-reports.md) corrects such reports, and shows that ffmpeg's video where it safely can. Before it, reports that understated by under 50 ms hid as much of a lag from a car that had just started. A camera whose reports are wrong by more is refused whenever it is prompt, so it is found when it is installed.

**Cost.** An ffmpeg that waits over 50 ms between its first picture and opening its output has no video, until it is given those options or `require_reports = false`.

**Test.** `CaptureClock.ImpossibleReportsVouchForNoFrame` was the expected failure. `test_a_lag_is_not_forgotten_when_streaming_is_started_again` fails on 0.6.0.
The finder's case first demands video from its camera, which is now refused. So a copy accepts that refusal if the status gives this reason, and has a second camera with the manual's options, which must give video.
Its verdict is unchanged. The ffmpeg cameras of `test_seen` and `test_dead_camera` have those options too, since a busy machine could delay their start by 50 ms.
