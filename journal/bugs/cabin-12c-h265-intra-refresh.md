# H.265 with intra refresh cannot be joined

**Found by** a model that tested from outside, as cabin-12c. It is open.

**How it shows.** Such a camera sends one key frame, at its start. A car that joins later, or loses a packet, has no video until the camera answers a request for another.

**What we tried.** We joined x265's stream at frame 5 with ffmpeg, and compared the pictures with those of a whole decode. A quarter of the samples were wrong by over 8 levels at frame 20, 1% at frame 40, and some by 13
levels still at frame 119. On a real highway, with a refresh every 10 frames, the worst sample was wrong by 164 levels at frame 80, and by 30 at frame 119.

With constrained intra prediction, no loop filters and no motion vectors from earlier frames, it was exact by frame 80, but not yet at frame 40. Neither stream had a recovery point, which is how H.264 says when its picture is right.

**Why it stays.** Nothing in such a stream says from when it is right, and with the usual settings it is not right after eleven refreshes. Showing it would show damaged pictures.

**Test.** `KnownBug.H265WithIntraRefreshIsNeverJoined`.
