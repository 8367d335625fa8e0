# The film lacked the warning that the driver had

**Found by** a model that tested from outside. It is maple-14.

**How it showed.** Passed-through video had UNVERIFIED on the screen, and not in the film.

**Cause.** The record kept its own decoder's picture, on which nothing is drawn.

**Fix.** The warning is drawn on it.

**Test.** `DriverRecord.AWarningThatThePlayerDrawsIsOnTheKeptPicture`.

**Cost.** One copy of each such picture.
