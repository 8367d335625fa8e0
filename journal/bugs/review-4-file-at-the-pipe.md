# A removed pipe was not made again, and a file in its place aborted the car

**Found by** a model that tested from outside. It is review-4.

**How it showed.** The car ended with SIGABRT within 2 s.

**Cause.** Only the first opening made and checked the pipe.

**Fix.** Every opening takes the same path, and logs a new trouble once.

**Cost.** One more system call 20 times a second while there is no reader.

**Test.** `RawOutputTest.APipeThatIsRemovedIsMadeAgainAndAFileInItsPlaceIsLeftAlone`.
