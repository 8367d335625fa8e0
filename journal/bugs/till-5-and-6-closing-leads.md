# The timer stuck on an earlier archive, and a fast clock dated a statement

**Found by** a model that tested from outside, as two leads without scripts.

## An archive in the way

**How it showed.** A day was closed again after a loss, by a run that never archived it. Once the first archive was restored, every close stopped at "it exists already".

**Cause.** That file has the statement that no longer stands, and the name that the new archive needs.

**Fix.** It is renamed `PERIOD.earlier-….db`, and stays a witness. Any other file of that name is refused as before.

**Test.** `Restoring.ADayThatWasClosedAgainElsewhereIsArchivedBesideItsFirstArchive`, seen to fail without the fix.

## A fast clock

**How it showed.** The operator's clock was fast when a day was closed. A later loss then put that day in doubt for good.

**Cause.** The statement was dated by that clock alone, so it seemed to have been made after the loss.

**Fix.** It is dated by the time that this machine and a majority of the relays have all reached, and still never before a loss that is known.

**Cost.** If most relays' clocks are slow, a statement that is made a second time can seem the earlier one. Every byte is billed once either way.

**Test.** `test_three_emptied_disks_put_every_bill_in_doubt_but_that_of_a_day_closed_before`, which now also closes a day by a fast clock. It was seen to fail without the fix.
