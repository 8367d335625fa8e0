# Reports that understate are corrected, where that is safe

This changes the fix of [maple-8](bugs/maple-8-impossible-reports.md).

**The problem.** ffmpeg's sender reports count from when it opened its output. If its first picture had waited by then, as it does while ffmpeg starts or probes, they understate every age by that wait.
We refused any that understated by over 50 ms. That is ffmpeg as most people feed it, from a pipe or a device, and 0.6.0 had shown its video. The finder's case of suspects-24 got no picture at all.
Under 50 ms, the reports hid as much lag from a car that had restarted.

**What such reports prove.** Whatever delays the first picture before the output is opened is hidden, however small the wait. So the only steady delay that they show is the encoder's own, and a long wait hides that too:
a wait of 500 ms before an encoder that holds 200 sends the packets of a wait of 300 before a prompt one. They do show every lag that begins later, to a car that knows the amount.

| option | outcome |
| --- | --- |
| Refuse them | It was in place. It is safe, but a healthy camera has no video until its command is changed. |
| Take the quickest frame for fresh, as 0.6.0 did | Not built. It shows an encoder that holds frames as fresh, and a lag after a restart. |
| Show such video as unverified | Not built. The label is about a freeze, and an ordinary player gets no unverified video. |
| Time the first frame, to find how many the encoder holds | Not built. A backlog fills the encoder in milliseconds, so the time says little. |
| **Accept them if the encoder says that it holds none, and keep the amount** | Chosen. The evidence is then that of an ffmpeg that never waited. |

x264 writes its settings into its first frame. It holds no picture if it has no B-frames, no lookahead, and one thread or sliced ones, and its SPS has a fixed rate. Hearing that frame also shows that the car saw the start.
The report that comes with it must be true of it, so reports that are simply wrong are still refused.

The amount is the most by which frames came early under two reports in a row, since one may have been held up. Under 20 ms it is taken for nothing: a report can be held up by that much unnoticed, and a sound camera
must not grow older for it. It is kept in `camera-reports`, with the first report. The offset between a report's two clocks tells that run of the camera from the next, even with the same SSRC.

On the real programs, the finders' own cases of maple-8, maple-12 and suspects-24 now get video and hold, with no change to their ffmpeg. After a restart, the car put maple-8's lag of 300 ms at 307.

**What is left.**

- Such an ffmpeg is still refused if it started before the car was streaming, or has another encoder. The status gives both remedies.
- An understatement of under 20 ms hides as much lag after a restart: `KnownBugOfCameraClocks.AnUnderstatementOfUnder20MsHidesNoLagFromTheCarsNextRun`.
- A car that has lost the file, and first hears the camera while it lags by about its wait, takes it for fresh. The packets are those of a prompt camera.

**Cost.** One small file, written a few times as a camera starts. A camera's start may wait 2 s for a disk that hangs.

**Test.** `understatement_test.cpp`, with x264's real first frames, and `test_reports_that_understate_hide_no_lag_from_a_car_that_has_restarted`.
