# Whoever sent to the `rtp` port was the camera, and any local program could drive the API

**Found by** a reading of the manual's limits. It is J23.

**How it showed.** On real cars, 53 frames from another user's socket and 56 from a host beyond a router reached the receiver in 2 s. Another user
could set the car's position, and stop its view.

**Cause.** Nothing asked who had sent a datagram or a request.

**Fix.** The kernel says which user owns a local socket, through `sock_diag` or else `/proc`. Only root, the car's user and the members of its group
may send video or change anything through the API, which is the rule that a raw output's pipe already had. Another host is the camera if `rtp_from`
names it. With no name it must be a neighbour on a link that is not the radio's, and the first such host stays the camera. While a second one sends
too, neither is shown, since their order was chance. RTCP passes the same gate.

**What lost, and wrong guesses.** A token would have stopped every client of 0.4.0, and requiring `rtp_from` every camera on the private link that its
manual advises. Keeping the first local sender, whatever its user, would have given the port to any program that starts before the camera. A socket
that has been closed passes for root's, so it is refused.

**Cost.** Software that runs as another user must join the car's group, and a camera beyond a router must be named. A client that closes its socket
before the car has read its request is refused. Without `rtp_from`, a camera that changes its address needs a restart of the car, and a host that is
alone on the private link is the camera. RTP has no signature, so a host that forges the camera's address on its link is not noticed.

**Test.** `test_strangers.py`, of which four tests failed without the fix and the fifth guards the group's members, and `CameraGateTest`.
