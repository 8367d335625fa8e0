# A screen that was stopped by itself kept its road

**Found by** a model that tested from outside. It is osprey-3.

**How it showed.** A real ximagesink that was taken to READY alone still had its road 3 s later.

**Cause.** The gate did not see its sink's stopping.

**Fix.** It blanks the sink before the pad is deactivated.

**Test.** `test_a_screen_that_is_stopped_by_itself_keeps_no_road`.

**Cost.** That change of state takes up to 50 ms more.
