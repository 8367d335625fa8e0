# `sidelink seen` said `lost` for video that a failed disk did not record

**Found by** a model that tested from outside. It is basalt-7, which our second fix of [osprey-7](osprey-7-lost-for-an-unrecorded-drive.md) had opened again.

**How it showed.** The disk failed while there was no view. The driver then had 120 pictures, and the answer for that time was `lost`.

**Cause.** A car wrote nothing while its view stayed lost, so the record's last such line had to hold for ever.

**Fix.** A lost view gets a line each second too, and the last holds only until the next is due.

**Test.** `test_a_lost_view_does_not_answer_for_a_drive_that_left_no_record`, which had demanded the wrong answer, and the finder's script.

**Cost.** The record's 30 MB now hold about 100 hours of watching, with or without video.
