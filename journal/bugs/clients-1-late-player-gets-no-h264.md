# A late player never got H.264 from an encoder that follows our advice

**Found by** a model that tested from outside. It is clients-1.

**How it showed.** It showed no video in 10 s.

**Cause.** Regular key frames were asked for only for VP8.

**Fix.** Every RTP output asks, 1.8 s after the last key frame.

**Cost.** Such an encoder makes a key frame every 2 s while an RTP output watches.

**Test.** `PlayerFaults.test_a_late_player_gets_h264_from_an_encoder_that_makes_key_frames_only_when_asked`.
