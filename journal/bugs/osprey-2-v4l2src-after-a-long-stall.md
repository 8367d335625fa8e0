# v4l2src gave old pictures new timestamps after a long stall

**Found by** a model that tested from outside. It is osprey-2.

**How it showed.** After 11 s, pictures of 10.9 s were shown, and each later stall showed late ones.

**Cause.** By its behaviour, v4l2src stops using the driver's timestamps once a picture is 10 s old, until it is restarted.

**Fix.** After a gap of 5 s, `sidelinksink` warns, restarts any v4l2src that feeds it, and withholds pictures until the new stream begins.

**Test.** `test_v4l2src_is_restarted_after_a_long_gap`, with a stand-in. The tester's script has the real element.

**Cost.** The camera's own start-up after each such gap, in every branch that it feeds. A driver whose timestamps v4l2src distrusts for another reason is not noticed.

**What lost.** An error would end the video of every pipeline that was paused for long.
