# The timer exited 0 though it could keep no stamp

**Found by** a model that tested from outside. It is gannet-9.

**How it showed.** `stamps-seen` was moved and linked as the manual says, to a folder that the timer's unit may not write. Each run exited 0, and after a rollback it closed a day short.

**Cause.** A failure to keep the stamp was only logged, since the bill at hand is right all the same. Nobody reads a timer's log.

**Fix.** The timer still closes the days that are due, and then exits 1 with the folder and the remedy. The first version only asked whether the folder may be written, and another tester passed it with a full disk (nettle-2). It now goes by whether the stamps were saved.

**Test.** `test_the_timer_fails_if_it_can_keep_no_stamp`, which exits 0 without the fix.
