# `close` and `backup` ignored what the machine knew to be missing

**Found by** a model that tested from outside, as desk-3, desk-4 and desk-11.

**How it showed.** After every disk was lost, the timer closed a day that earlier bills showed to be short, and no restore then made its bills sure. A
period's backup exited 0 and gave a sure bill of 0. A close with another `--archive` closed a day again, which changed it from 4,294 to 1,762 bytes.

**Cause.** Only bills asked the earlier bills and the archives beside the city file.

**Fix.** `close` asks both first, and refuses, unless it is finishing a close that was interrupted. A period's backup is refused too. A whole backup
is still written, because it is wanted most after a loss, and the command exits 1.

**What lost, and wrong guesses.** Closing anyway and counting later adjustments toward the day would end the doubt, but leaves a short statement and
archive for good. Stating the doubt in the backup would need a new kind of row.

**Cost.** The timer stops at such a day until the backup is restored, or the operator gives the bytes up by moving `bills-seen.txt` away. A bill that
is read from a whole backup of that time has no warning.

**Test.** `test_a_day_that_is_known_to_be_short_is_neither_closed_nor_backed_up_as_sure` and
`test_the_citys_archives_are_heeded_by_a_backup_and_by_a_close_elsewhere`, seen to fail without the fix. The tester's three scripts hold.
