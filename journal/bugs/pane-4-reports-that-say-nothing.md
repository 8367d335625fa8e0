# A camera whose reports said nothing was told that it sent none

**Found by** a model that tested from outside, as pane-4. Our mend of [K3](K3-lags-without-evidence.md) had caused it.

**How it showed.** A camera put its last frame's timestamp into each sender report. It passed the changelog's check, gave no video after the upgrade, and the status asked for a report.

**Cause.** Such reports were ignored without a trace, as were those on another clock.

**Fix.** After two in a row the status says what is wrong with them, and what to do. The manual and the upgrade's steps say so too. The tester's script holds.

**What lost.** Believing them would show a lagging camera as fresh, since they are the same whatever its lag. Saying so after the first would blame ffmpeg, whose first report often bears its first frame's timestamp.

**Cost.** Such a camera still needs `require_reports = false`, which 0.4.0 did not ask for. That is the intended cost of K3, and no open bug:
its reports hold no evidence of a frame's age. `CaptureClock.ReportsThatRepeatAFramesTimestampGiveVideoOnlyIfNoneAreRequired` pins it.

**Test.** `CaptureClock.ACameraWhoseReportsSayNothingIsNotToldThatItSendsNone` failed before.
