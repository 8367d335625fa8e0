# `sidelinksink` sent damaged and late pictures

**Found by** a model that tested from outside. They are kestrel-1 to 7. The fourth is [the rest of linden-4](linden-4-camera-taken-for-an-overlay.md).

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 1 | All 18 pictures that a driver had marked as torn were shown. | The sink never read that mark. | They are dropped at `v4l2src`'s own pad, and withheld at the sink. | `test_a_picture_that_is_marked_as_damaged_is_withheld` |
| 2 | 14 lost packets put 194 damaged pictures on the screen. | A decoder hides a loss, and nothing waited for a key frame. | Nothing passes from a gap in RTP's numbers to a key frame that began after it. | `test_nothing_is_sent_from_a_lost_packet_to_the_next_key_frame`, `RtpChain.OnlyAKeyFrameThatBeganAfterALossMendsIt` |
| 3 | With a hiccup every 3 s, a creeping lag reached 312 ms. | A hiccup that drained slowly was still forgiven as a clock's step. | A step is no more than the least that the lag has since stood above its earlier level. | `RtpLagTest.HiccupsGetNoCreepingLagForgiven` |
| 5 | With reports on the video's port, a lag reached 195 ms. | Each report was read as another camera's packet, and the lag was forgotten. | Reports are passed over, and each sender has its own lag. | `test_reports_on_the_videos_port_are_not_taken_for_another_camera` |
| 6 | Behind `videorate` or `intervideosrc`, most of a V4L2 camera's pictures were late. | They stamp pictures anew. | Such a camera is withheld, with a warning. | `test_a_camera_behind_videorate_is_withheld`, and only the finder's script for the second |
| 7 | Seven of 54 starts behind a mixer ended with "the source is not live". | A source that could not yet answer was taken to say no. | That picture is withheld, and the next one asks again. | `test_a_source_that_cannot_yet_say_whether_it_is_live_is_not_refused` |

A depayloader may mark any picture with parameter sets as a key frame, so H.264 and H.265 must also hold a key frame's slice. That is a precaution: our one pipeline did not need it.

**Cost.** RTP video begins only at the camera's second key frame, since the sink watches packets only once it has had a picture. Each loss costs the rest of its group and two pictures more: the finder's lossy link
showed 123 whole pictures in place of 160. A camera with intra refresh gets no video through the sink. Neither does a V4L2 camera behind `videorate`.

**Left.** What these fixes missed or broke has [its own entry](tansy-1-to-12-sink-again.md).
[Two more](kestrel-9-and-11-stamps-and-standing-lags.md) came later.
