# A red picture flashed when the car ahead left

**Found by** a model that tested from outside, as pictures-20.

**How it showed.** It stood for 184 ms before the grey one.

**Cause.** The view was blanked before it was given its new words.

**Fix.** They are given with the end of the watch.

**Cost.** None.

**Test.** `View.TheBlankThatEndsAWatchAlreadySaysWhatFollows`.
