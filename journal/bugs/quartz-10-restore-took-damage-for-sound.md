# `restore` took a damaged file for sound

**Found by** a model that tested from outside. It is quartz-10.

**How it showed.** One bit flipped in a page's header. Each `restore` exited 0, and the relay found the damage again.

**Cause.** It only read the rows, and SQLite checks a page's free space only when it writes there.

**Fix.** It also runs SQLite's own check of every page.

**Test.** `Restoring.DamageThatOnlyAWriteWouldMeetIsMendedToo`.

**Cost.** Each restore reads the relay's file once more.
