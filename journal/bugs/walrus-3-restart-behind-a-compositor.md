# The restart of v4l2src ended the video behind a compositor

**Found by** a model that tested from outside. It is walrus-3.

**How it showed.** After a pause of over 5 s, no picture came again. Our fix of [osprey-2](osprey-2-v4l2src-after-a-long-stall.md) had caused it.

**Cause.** The sink waited for the new stream's start, which a compositor does not pass on.

**Fix.** It waits for the first picture at the camera's own pad, and takes those that are stamped after that.

**Test.** `test_v4l2src_is_restarted_after_a_long_gap`, in which an element now drops that event.

**Cost.** One more picture after each restart.
