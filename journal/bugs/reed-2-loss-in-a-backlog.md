# A lost packet in a draining backlog let the player show it

**Found by** a model that tested from outside, as reed-2. It is of the same kind as [frost-3](frost-3-pause-in-a-backlog.md).

**How it showed.** A player started while its link drained a backlog. After each lost packet it showed two pictures that were 1.9 to 3.3 s old.

**Cause.** After a loss no frame is dated until the next key frame. That one's gain is believed only once a second frame confirms it, so the whole gap counted as a time without gains, and ended the player's wait.

**Fix.** A frame that comes earlier than was thought possible counts for at most 186 ms of such time, however long the gap before it. Nothing changes for frames that are closer together than that.
The tester's script now shows no old picture.

**Cost.** After a loss in a player's first half second, its first picture can come about 0.3 s later.

**Test.** `test_nor_does_the_wait_for_a_key_frame_after_a_loss` failed before. `test_on_a_sound_link_the_key_frame_after_a_loss_is_shown` guards the healthy case.
