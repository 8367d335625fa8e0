# What cannot be vouched for in a camera is refused or marked

**The problem.** Three known issues stayed open because each cure ended some working config: an undeclared delay ([J14](bugs/J14-undeclared-delay.md)), pictures that no
report dates ([K3](bugs/K3-made-up-reports.md)), and wrong colours in sliced H.265 ([J20](bugs/J20-colours-at-slices.md)). This entry replaces the choices made there.

| case | options | chosen |
| --- | --- | --- |
| no `capture_delay_ms` | A default of 20 ms shows late frames as fresh, and the safe one of 40 ms showed none of 150. | The config is refused. So is a source that turns out to be a camera only when it is opened. |
| `require_reports = false` | Removing it would end all video from cameras that cannot report. | Every picture is marked as unverified. |
| H.265 with slices and SAO | A second decode by ffmpeg cost 9 ms a frame. Debian's libavcodec is under the GPL. | It is refused, with the three cures named. That also refuses streams that filter across slices, whose colours may be right. |
| another codec over RTP | The log said only that the video might not be H.264. | A key frame's first bytes name it, and the name is kept for its SSRC. Video that is being read is never tested, so a chance match cannot cost it a frame. |

## A test that could not fail

The test of jumps in a camera's clock allowed 5 ms after a step back of 5 ms. Held to the other jumps' 3 ms, it failed: under a lag of 80 ms, 4.7 ms were left after the next
report. Between two reports that step is 0.1%, which is within a clock's drift, so they prove no slip. The step is worn away as drift instead, to 3.0 ms after 3.3 s and 2.0 ms after 6.6 s.
Frames only seem older meanwhile, so the clock is unchanged. The step now has its own test, which demands at most 3 ms from 4 s on.
