# A live RTSP camera was refused as not live

**Found by** a model that tested from outside. It is osprey-5.

**How it showed.** `rtspsrc` before `sidelinksink` ended at its first picture. Our fix of prism-2 had caused it.

**Cause.** The search for sources followed a jitter buffer's input for RTCP, which is not live.

**Fix.** It passes over inputs that take only RTCP.

**Test.** `test_an_input_for_rtcp_does_not_make_a_network_camera_stored`.

**Cost.** None.
