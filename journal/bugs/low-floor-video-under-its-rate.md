# Video with a low floor kept a revoked viewer if it ran under its nominal rate

**Found by** a model that read the fix of [heron-3](heron-3-low-floor.md).

**How it showed.** A stream with a nominal rate of 4 Mbps and a floor of 0 ran at 2 Mbps. Its cars asked no relay, so a revoked viewer kept the picture, and a revoked sender was still shown.
With a floor of 2% the same happened at 0.25 Mbps. The manual said that 0.16 Mbps is enough.

**Cause.** Each car earned a share of the video that was just enough for a question at the nominal rate. A low floor is declared by the very sources that run far under that rate.

**Fix.** Under a floor of 25%, each car earns the usual share, up to what a stream of four times the floor would earn in 10 s. What it can save up is no more than before, so the cap holds as it did.

**Test.** `News.VideoFarUnderItsNominalRateAndOverItsLowFloorPaysForQuestions`, of whose eight scenes six failed. On the real programs, an RTP camera gave 0.55 Mbps of a nominal 2, with a floor of 0.
Video went on for all 25 s after either car's revocation. It now ended within 13 s, also for a revoked viewer of 0.6.0.

**Cost.** Such a stream's welcome is six bytes longer. Viewers of 0.6.0 pass over those, and ask as seldom as before. More streams ask, so more can [pass the cap](floor-of-almost-nothing.md) if they fall under 50 kbit/s.
