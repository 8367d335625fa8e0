# A frame's scene kept a position that its receiver disbelieved

**Found by** a model that tested from outside. It is screens-13.

**How it showed.** The sender's fixes were 2 s late. Its offer was listed with no position, but 144 of 144 frames had one, up to 50 m behind.

**Cause.** A frame's position has no GNSS time, and nothing checked it.

**Fix.** The receiver takes the position out of a frame unless the sender's last offer had one that it believes. That needs no new format, so it covers senders of 0.6.0.

**Test.** `test_a_position_that_the_follower_disbelieves_is_in_no_frame`. It replaces an expected failure that demanded a time in the frame.

**Cost.** After a sender's first fix, its frames have no position until its next offer. A receiver with no timed fix of its own cannot check, as for offers.
