# The library kept showing passed-through video of a car that had turned off

**Found by** a model that tested from outside, as port-6.

**How it showed.** The car ahead passed its camera's H.264 through, and turned right. A program that watched with `sidelink_watch_ahead()` got 8 s more of the side street,
although the header and the manual say that such a car is dropped at once.

**Cause.** The follower took any screen that draws its own captions for one that can warn. The warning was in `sidelink_frame_details()`, but a program that believed the header had no reason to draw it.

**Fix.** It goes by the video alone: a car that has turned is kept only if sidelink decodes or encodes its pictures.

**Cost.** A program that did draw that warning now loses such a view up to 8 s sooner.

**What lost.** Changing the header would have weakened a promise, and would have left programs that follow it showing another street as the road ahead.

**Test.** `CInterface.DropsACarThatTurnsOffAtOnceIfItsVideoIsPassedThrough`, which never lost the car without the fix.
