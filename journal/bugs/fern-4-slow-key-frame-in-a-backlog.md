# A slow key frame after a loss ended the player's wait in a backlog

**Replaced by** [asking the time](../player-asks-the-time.md).

**Found by** a model that tested from outside, as fern-4, in the mend of [reed-2](reed-2-loss-in-a-backlog.md).

**How it showed.** A player that had started in a draining backlog showed 2 to 5 pictures, about 2 s old, in 6 of 12 runs with loss.

**Cause.** A gap counted for at most 186 ms of calm only if the frame after it came early. A large key frame can take as much longer as the backlog has drained, and then the whole gap counted.

**Fix.** No frame counts for more than 186 ms, which deletes the condition.

**Cost.** A player's first picture comes later at under 5 pictures a second, or behind batches that are over 186 ms apart. It needs at most three timely frames.

**Wrong guess.** Three runs of the tester's script passed, and we took it for cured. It still fails in 5 of 13, as [birch-4](birch-4-backlog-still-seems-calm.md).

**Test.** `test_nor_if_that_key_frame_takes_as_much_longer_as_the_backlog_has_drained` showed a picture 3 s old before.
