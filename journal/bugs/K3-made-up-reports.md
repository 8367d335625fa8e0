# A server that makes up its reports hides its camera's lag

The choice made here was replaced: see [refused or marked](../camera-refusals.md).

**Found by** the project's check from outside, in its scene `lags`. It is what is left of K3, whose other parts [are mended](K3-lags-without-evidence.md). No fix can exist.

**How it shows.** A server forwards a camera that lags, and makes its sender reports from the frames as they reach it. Stale frames are shown, without bound. The same goes for a camera with no reports and `require_reports = false`.

**Why no fix can exist.** Take a healthy camera that films a road, and a second one that films the same road a second earlier, behind such a server, which gets each frame a second late. The server's timestamps, reports and
packets are then those of the healthy camera, at the same times. Any rule that shows the one shows the other. A round trip ends at the server, so it proves nothing of what lies beyond it.

**What we weighed.** Two things reach beyond the server, and neither can be relied on. The answer to a request for a key frame shows the lag of the encoder's queue, but only if the camera answers and the server passes the request on, and not a lag before the
encoder. The picture could be matched with the car's own motion, but fixes come once a second, and a steady drive looks the same at any lag.

**Test.** `test_known_bug_a_server_that_makes_up_reports_hides_a_lag`.
