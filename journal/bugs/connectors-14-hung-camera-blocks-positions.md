# A hung RTSP camera blocked positions

**Found by** a model that tested from outside. It is connectors-14.

**How it showed.** 3 of 16 were answered in time.

**Cause.** That of [clients-15](clients-15-hung-camera-stops-the-api.md), which has the fix.

**Test.** `Hangs.test_a_camera`.
