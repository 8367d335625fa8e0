# sidelink-play showed damaged and old pictures

**Found by** a model that tested from outside. It is clients-2.

**How it showed.** Three lost packets gave 53 smeared pictures. Three stalls of 1 s gave 45 that were up to 1 s old.

**Cause.** GStreamer's depayloaders go on after a gap, and nothing looked at a picture's age.

**Fix.** The player reads the socket itself. It passes a frame on only if no packet is missing since a key frame. An RTP timestamp is the frame's
deadline, so the frame that came earliest dates the rest, and a decoded picture that is over 50 ms behind that is dropped. From a pipe, it drops what
was under way while it was stalled.

**What lost, and wrong guesses.** We did not use the depayloaders' `wait-for-keyframe`, since it does nothing about age.

**Cost.** A lost packet blanks the view until the next key frame, for up to 2 s. Without the car's clock, the age can be out by the quickest frame's
own age. A display that needs over 50 ms to decode shows nothing.

**Test.** `PlayerFaults.test_vp8_that_lacks_a_packet`, `test_h264_that_lacks_a_packet` and `test_no_backlog_is_played_after_a_stall`.
