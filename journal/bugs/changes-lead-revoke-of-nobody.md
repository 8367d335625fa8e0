# `revoke` reported a member that does not exist as revoked

**Found by** a model that tested from outside. It was a lead of changes.

**How it showed.** A reader that was revoked as an operator went on reading bills.

**Cause.** The command counted its arguments.

**Fix.** It names and does not count those whom the folder never enrolled, and exits 1 if the number is of the other role. It still signs, because a backup must be able to revoke members that it has never seen.

**Test.** `test_revoke_counts_nobody_whom_the_folder_never_enrolled` in `test_apply_verdicts.py`.

**Cost.** None.
