# `sidelink seen` said `lost` for a drive that left no record

**Found by** a model that tested from outside. It is osprey-7.

**How it showed.** The disk was read-only for one drive with video, and the answer was the last line of the drive before.

**Cause.** Only a line of video had to be known to have lasted.

**Fix.** Every line must, as in the film.

**Test.** `test_a_lost_view_does_not_answer_for_a_drive_that_left_no_record`.

**Cost.** The answer is now `unknown` for a time when the car was off, and for one after the last line of a car whose view is still lost.
