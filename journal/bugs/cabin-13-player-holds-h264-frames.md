# Every picture was late if the SPS allowed reordering

**Found by** a model that tested from outside. It is cabin-13.

**How it showed.** 259 of 259 pictures were over 50 ms old, with a median of 73.

**Cause.** The player's decoder holds back as many pictures as the SPS allows.

**Fix.** An RTP output rewrites that number to zero. The median is then 6 ms.

**Cost.** That SPS no longer reaches the player byte for byte.

**Test.** `RtpOutputTest.APlayerIsNotToldToHoldPicturesBack`.
