# `seen` exited 0 with a film or lines that were cut short

**Found by** a model that tested from outside. It is maple-4.

**How it showed.** On a full disk the film could not be played, and nothing said so.

**Cause.** ffmpeg's exit code was trusted, and standard output was not flushed.

**Fix.** The finished file's boxes are checked, and so is the flush.

**Test.** `Seen.test_an_answer_that_was_cut_short_is_a_failure`.

**Cost.** None.
