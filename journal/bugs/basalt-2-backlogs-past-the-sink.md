# `sidelinksink` judged a network camera by stamps that other elements had changed

**Found by** a model that tested from outside. They are basalt-1 to 4, and 10 to 14.

**How it showed.** Stale pictures were sent as fresh behind `videorate` or `compositor` (up to 3.1 s old), from `rtspsrc` over TCP, and after a spell in which the pipeline was only slow.
Healthy video ended for good after a hiccup before a compositor, flickered from `rtspsrc`, and was withheld in silence from a camera that leaves out every third picture.

**Cause.** The sink looked for a backlog in the pace of the stamps that reached it. A mixer puts those on an even grid, and sometimes ahead of the clock. A pace also cannot tell a slow reader
from a slow camera, or an uneven camera from a late one. The pads inside `rtspsrc` have no element, so it did not count as a network source.

**Fix.** A probe watches where the pictures come in. At an RTP depayloader it compares each stamp with the camera's own (`RtpLag`), which needs no guess at a pace. A picture is dated no later than
the newest thing that came in, which takes off what a mixer added. Sources without RTP keep the rule of the pace, at their first raw pad, and the sink now says why it withholds.
The gap that restarts `v4l2src` is likewise measured at its own pad, since a compositor hid it (basalt-14). A picture with no stamp after the restart of `v4l2src` is withheld, where it ended the pipeline (basalt-1).

**Options that lost.** Neither was built. Learning how far stamps run ahead would have taken the quickest picture for one with no delay at all. Learning a recurring gap as the camera's pace would have learnt a slow reader's too.

**Test.** `RtpLagTest.*`, `test_a_mixers_video_returns_after_a_stall`, and `test_so_it_is_behind_a_mixer_that_hides_the_gap`. The finder's scripts failed before, and hold. basalt-1 has only its script. `test_nor_is_one_that_videorate_stamps_again` demands no video, since at some phases of that element's grid no picture is in time.

**Cost.** One more picture is withheld after each late one. A camera whose RTP timestamps lose over 0.2% against the clock gets no video, and a warning.

**Left.** Without RTP, an uneven source is withheld and a slow reader is believed (`KnownBugOfPaces.*`).
