# A rollback that only one shard showed put a restored day in doubt

**Found by** a model that tested from outside. It is ferret-5.

**How it showed.** The office's last bill was one car's. All relays went back, the office saw that before the restore, and its `doubt` then made a whole closed day a lower bound.

**Cause.** In a shard whose stamps had stayed, a later closer would find them too, so no closer's findings were believed there.

**Fix.** A machine that sees a loss remembers the starts that were new to it, and believes a closer that found none of them.
Our first rule believed only a closer that had found no unknown start at all. The tester's script showed that wrong, since relays that are stopped for a snapshot make one.

**Test.** `Stamps.AShardWhoseStampsStayedKeepsOnlyTheStatementsFromBeforeTheRollback` failed before. It also closes a day after the rollback, which stays in doubt through a second loss.

**Cost.** By the code, a day can be trusted wrongly after three losses in a row with no `doubt` between them: a rollback that the machine sees, another that it does not, a close by a machine that sees neither, and the loss of every disk.

**Undone.** That fix gave [sure bills that were low](otter-1-to-3-closers-after-a-rollback.md), so this bug is open again, and its test is an expected failure.
