# A reader that was paced by its screen kept one road for seconds

**Found by** a model that tested from outside. It is clients-14.

**How it showed.** With no fault, a reader that looked at the pipe 29.97 times a second kept one road for 8.7 s.

**Cause.** The timer for a lost view began when a picture went into the pipe, also if it was then taken back.

**Fix.** It begins when the reader was last seen not to have the whole picture that it then took. See
[clients-3](clients-3-shown-with-no-player.md).

**Cost.** None of its own.

**Test.** `RawOutputTest.AReaderThatMissesEveryRoadIsToldThatTheViewIsLost`.
