# The library's pictures were not shrunk

**Found by** another model that tested from outside, as cabin-6.

**How it showed.** 1920 by 1080 was sent with a config of 640 by 360.

**Cause.** Only cameras fitted their pictures.

**Fix.** The library's are fitted too.

**Cost.** A program that relied on it must raise `width` and `height`. A picture that is given row by row, and must shrink, waits for its last row.

**Test.** `CInterface.APictureIsShrunkToTheConfigsSize`.
