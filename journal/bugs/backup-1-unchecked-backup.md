# A backup that could not be checked exited 0

**Found by** a model that read the code.

**How it showed.** Every disk was lost, and the relays were silent for the first seconds of `ledger backup`. The backup lacked bytes that an earlier bill had, and
exited 0. A `bills-seen.txt` that could not be read had the same effect on bills, backups and closes, and the next bill replaced it.

**Cause.** Both errors were taken for "nothing is lacking". Likewise, `close` took relays that did not answer for a close that had not begun, and called its input bad.

**Fix.** Each of these is now a reason to be unsure. The checks before a backup and before a close share one function, which compares each shard by itself. It passes
over a day only in the shards in which that day is being closed, or in which the relays have recorded a loss. The other commands were searched, and drop no such error.

**What lost.** An archive that cannot be read still proves nothing. To be unsure of it would stop the timer for one file with the wrong owner, and its close has noted
the same bytes in `bills-seen.txt`.

**Cost.** Bills exit 1 while that file is there and cannot be read.

**Test.** `test_a_short_backup_is_unsure_though_the_relays_are_silent_while_it_is_checked` and `test_a_backup_that_cannot_be_compared_with_the_earlier_bills_is_unsure`,
on the real programs. Both were seen to fail without the fix.
