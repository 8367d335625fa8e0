# A camera's reports left by the modem

**Found by** a model that tested from outside. It is suspects-22 and N23.

**How it showed.** Under a firewall's mark, 1,120 bytes of RTCP went to the carrier in 15 s.

**Cause.** A socket that also receives from anywhere named its link only in each datagram, and a mark reroutes those. The RTP input's socket had the same fault.

**Fix.** Every such socket now sends by an outlet on the same port, which is bound to the link. `UdpSocket` does that, so no caller can forget it. The radio's, the players', RTSP's and gpsd's
sockets were bound already. The system's resolver, for a camera that is given by name, and the answers of an HTTP port that is open to the network still follow the routes.

**Test.** `HeldSockets.ACamerasReportsLeaveByItsLink`.

**Cost.** One descriptor for each camera.
