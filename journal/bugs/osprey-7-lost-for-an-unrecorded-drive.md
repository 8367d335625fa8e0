# `sidelink seen` said `lost` for a drive that left no record

**Found by** a model that tested from outside. It is osprey-7.

**How it showed.** The disk was read-only for one drive with video, and the answer was the last line of the drive before.

**Cause.** Only a line of video had to be known to have lasted.

**Fix.** Every line must, as in the film, but for a lost view at the very end of the record whose watch had not ended.

**Test.** `test_a_lost_view_does_not_answer_for_a_drive_that_left_no_record`.

**Cost.** The answer is now `unknown` for a time when the car was off.

**Wrong guesses.** We first left that exception out. A running car writes nothing while its view stays lost, so it answered `unknown`, which the case of clients-3 caught.
If a car is killed while its view is lost, and never writes again, that line still answers for later drives.
