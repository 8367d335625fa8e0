# A stuck loop was shown if each picture came twice

**Found by** a model that tested from outside. It is inputs-13.

**How it showed.** Behind a rate converter, a loop of four buffers had 75 of 150 pictures shown as unverified.

**Cause.** A picture that equalled the one before skipped the comparison with older ones.

**Fix.** Such a picture inherits what was found of the one before, and the last 32 pictures are counted without their repeats. The second copy of a long replay had likewise been live by a rising count.

**Test.** `Evidence.ALoopIsDeadThoughEachPictureComesSeveralTimes` and `Evidence.TheSecondCopyOfAReplayedPictureIsNotLiveByItsCount`, which failed before the fix. The finder's case and its control hold.

**Cost.** None is known.
