# The player showed a backlog as live after its link had stalled

**Replaced by** [asking the time](../player-asks-the-time.md).

**Found by** a model that tested from outside, as port-3.

**How it showed.** The link to a display held RTP packets for 4 s, and then delivered them in order. `sidelink-play` showed 337 pictures that were 0.25 to 4 s old.

**Cause.** After 3 s without a picture the player opened everything again, and forgot how early the quickest frames had come. A hold of over 10 s would have done the same
by another way, since it was taken for a restart of the car's computer.

**Fix.** The player keeps one clock for as long as it runs. Lateness is put down to a restart only on evidence: the packets come from another port, their timestamps
go back by over 10 s, or they are over ten minutes late. Otherwise the screen says VIEW LOST, and the player says why. The tester's case now shows no old picture.

**What lost.** The SSRC cannot tell a restart, because it is the same after one, on purpose.

**Cost.** If the car is a virtual machine that was paused with its clocks, or the link stays slower for good, the player must be restarted. A player that started
inside a backlog still showed it, which [has its own entry](port-3-player-starts-in-a-backlog.md).

**Test.** `test_what_a_link_has_held_up_is_not_played_however_long_it_held_it` failed before. `test_video_resumes_after_the_cars_computer_has_restarted` guards the other side.
