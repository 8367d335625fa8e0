# Video did not return after a camera's clock stepped back

**Found by** a model that tested from outside. It is H1.

**How it showed.** A camera stamped its frames and its reports by its wall clock, which stepped back by 25 ms and later by 30. Video was still withheld 63 s later.

**Cause.** Its frames and its reports then both come late for their timestamps, as they do behind a queue on the way.

**Fix.** The two differ at one frame. A queue makes one wait long between even timestamps, and a step makes one timestamp's step short between even arrivals. `SetBack` forgives a lag only for such a step, after eight
even ones and before another, and only as far as the next report's wall clock has lost the time too.

**What lost.** A short step alone was once forgiven, and jitter then [wore real lags away](connectors-3-jitter-wears-lag.md). The report alone would excuse every queue.

**What is left.** A sensor that takes one picture early, at the very moment when the link begins to delay everything by as much, sends the same packets. A clock that is set back while the timestamps
jitter by over half as much, or while frames are being lost, still looks like a queue. That video stays withheld until streaming has been stopped for 30 s, or the car is started again.

**Test.** `CaptureClock.VideoReturnsAfterTheWallClockStepsBack` was the expected failure. `AStepBackIsForgivenByTheNextReportAndALagBesideItIsNot` and `OddTimestampsExcuseNoQueueOnTheWay` are new.
On the real programs, a scripted RTSP camera stepped back by 25, 30, 20 and 60 ms. All 90 pictures of the next 3 s were then shown, and none by 0.6.0.
