# A pipe's reader finished a picture late

**Found by** a model that tested from outside. It is suspects-25.

**How it showed.** A reader that paused inside a picture completed it 101 to 104 ms after its first bytes.

**Cause.** The rest of a picture stayed in the pipe until it was 184 ms old.

**Fix.** The stream ends at the deadline, as [measured earlier](clients-5-picture-outstays-its-deadline.md). That pause counts toward the reader's habit, so one that always pauses gets lost views and not an end at each picture.

**Test.** `RawOutputTest.AReaderThatPausesPastTheDeadlineCannotFinishThePicture`. The tests' own readers now open the pipe again.

**Cost.** A pipe's reader on a busy computer loses its stream more often, and must open it again. `cat` and ffmpeg do not. The library's display and `sidelink-play` use no pipe.
