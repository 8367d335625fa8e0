# A reader that stalled inside a picture got a spliced one

**Found by** reading the journal. It is J16, which was open by design.

**How it showed.** The top was the old road, and the rest said VIEW LOST. Under the packaged unit the old part could be all of the luma.

**Cause.** The format has no way to cancel a picture, so the output completed it with other bytes.

**Fix.** The stream ends inside that picture, and the reader opens the pipe again. If the car could not give the reader a pipe of its own, it writes
nothing more until that reader has left.

**What lost, and wrong guesses.** Ending the stream at the picture's deadline would cut off a reader for a stall of a millisecond, so it ends when the
picture is 184 ms old.

**Cost.** A reader that does not open the pipe again loses its video after such a stall. A picture that it finishes between 50 and 184 ms is still
late.

**Test.** `RawOutputTest.ARoadInWhichTheReaderStallsIsNeverCompleted`, `Readers.test_a_reader_that_stalls_gets_no_old_road`.
