# A live udpsrc's backlog was sent as live

**Found by** a model that tested from outside. It is osprey-6.

**How it showed.** After a stall of 1.5 s, 23 pictures were shown up to 1.49 s late.

**Cause.** That source stamps a packet when it reads it.

**Fix.** Behind a network source, a picture that comes over 15 ms after its usual time is withheld, and so are all after it until one comes at the usual pace.

**Test.** `test_a_network_cameras_backlog_is_not_sent_as_live`.

**Cost.** A lost or uneven picture costs the next as well, and the first two are withheld. The tester's RTSP camera showed 231 pictures in 8 s, against 232 with 0.6.0.

**What it does not cover.** A steady lag, or a backlog that is decoded at over three quarters of the usual time for a picture, looks like a healthy camera. sidelink's own input reads the camera's clock, and sees those.
