# The record and its film had a warning that the driver never had

**Found by** a model that tested from outside. It is kestrel-12. The film's part came with the fix of [maple-14](maple-14-film-lacks-warning.md).

**How it showed.** Passed-through H.264 went to a player while its stream yielded a full channel. None of the player's 1,112 pictures had a warning, and 243 of the film's had one, as did the lines.

**Cause.** The view put all of its warning on record, though RTP can carry only the mark of unverified video.

**Fix.** For a frame that the view has not drawn on, the screen says what it can show. An RTP output has only that mark. A program with its own decoder has no warning until it has read a frame's details.

**Test.** `View.TheRecordHasNoWarningThatAPlayerCouldNotGet`. The program's case has no test of its own.
The finder's case holds with a finer pattern for its camera. Its own, of 32 by 18 dots, is now taken for frozen, so its stream never yields.

**Cost.** The record of such a screen no longer says that a view was about to end.
