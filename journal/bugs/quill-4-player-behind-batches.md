# A player that started behind a link that delivers in batches showed nothing

**Replaced by** [asking the time](../player-asks-the-time.md).

**Found by** a model that tested from outside, as quill-4. Our mend of [frost-3](frost-3-pause-in-a-backlog.md) had caused it.

**How it showed.** The link delivered what it held every 205 ms, as Wi-Fi's power saving does. The player showed nothing in 40 s, and did not say why.

**Cause.** A new player waits until timely frames have worn its doubt off, each by no more than the time since the frame before. In a batch, only the first frame has any such time, and that one is late.

**Fix.** The time is counted from the last timely frame. The tester's script now shows five pictures a second, and that of frost-3 still shows no old one.

**Cost.** None that we know of. Behind such a link the first picture comes after 2 to 6 s. The second quickest frame of a batch dates the others, as it always has, so the oldest picture was 92 ms old.

**Test.** `test_behind_a_link_that_delivers_in_batches_it_shows_the_timely_frames` failed before. `test_nor_do_batches_hide_a_backlog_that_drains` guards the other side.
