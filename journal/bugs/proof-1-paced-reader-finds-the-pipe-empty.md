# A paced reader could miss VIEW LOST at every refresh

**Found by** a model that tested from outside, as proof-1. It is what the mend of clients-14 had left, and it made that bug's case fail one run in three.

**How it showed.** A reader that looks once at each refresh of a 30 Hz screen kept one road for up to 644 ms.

**Cause.** The pipe is empty for about 0.25 ms while a road is taken back. That comes at the same moment of every frame, so a reader that met it once met it again. Each new road also
displaced the VIEW LOST that was waiting.

**Fix.** The first VIEW LOST after a road that the reader took goes ahead of newer roads, and stays in the pipe for 50 ms.

**What lost.** Keeping it there until it is read would give a slow reader, such as one that takes two pictures a second, VIEW LOST every other time. Writing it behind the road would put
two pictures into the pipe, and a reader could then begin the old one.

**Cost.** A reader that takes a picture every 184 to 270 ms gets VIEW LOST more often. Its screen has had no fresh frame for about 200 ms by then.

**Test.** `RawOutputTest.RoadsThatFollowEachOtherUnreadLeaveRoomForALostView` failed before.
