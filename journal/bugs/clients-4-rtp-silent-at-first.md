# An RTP output sent nothing until its first frame

**Found by** a model that tested from outside. It is clients-4.

**How it showed.** After the car restarted with no video, an ordinary player kept a road for the 8 s that were watched.

**Cause.** The lost view was first due only after a frame, and `blank()` did nothing.

**Fix.** It is due from the start, and at once when the view is blanked.

**Cost.** An idle output sends 20 small pictures a second from its start.

**Test.** `LostView.IsSentBeforeTheFirstFrameAndAsSoonAsTheViewIsBlanked`.
