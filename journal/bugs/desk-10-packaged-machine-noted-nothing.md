# On a packaged machine no bill was noted

**Found by** a model that tested from outside, as desk-10.

**How it showed.** The user `sidelink` had a sure bill of 2,658 bytes, and after every disk was lost a sure 0.

**Cause.** `bills-seen.txt` was in `/var/lib/sidelink`, which belongs to root, and a failure to write it was dropped.

**Fix.** It is in the archives' folder, which the package makes for that user and the timer can write. A failure is printed.

**What lost, and wrong guesses.** Exiting 1 when the note fails would call a right bill unsure.

**Cost.** None.

**Test.** `.ci/installed` checks that the package makes the folder. The tester's script, which runs the command as that user, failed before and holds
now.
