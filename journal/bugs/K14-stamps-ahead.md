# After a suspend, a camera whose stamps ran ahead was withheld for good

**Found by** earlier testing of 0.4.0, and listed as K14.

**How it showed.** Its pictures were taken to be as old as the suspend was long.

**Cause.** The first clock in whose past the stamp lay was taken.

**Fix.** The nearest clock is taken, and a stamp in its future is not used.

**Cost.** None that we know.

**Test.** `test_stamps_that_run_ahead_are_not_taken_for_the_length_of_a_suspend`.
