# A rollback that only one shard showed put a restored day in doubt

**Found by** a model that tested from outside. It is ferret-5.

**How it showed.** The office's last bill was one car's. All relays went back, the office saw that before the restore, and its `doubt` then made a whole closed day a lower bound.

**Cause.** In a shard whose stamps had stayed, a later closer would find them too, so no closer's findings were believed there.

**Fix.** They are believed if the closer found no start but those that this machine knew before the loss.

**Test.** `Stamps.AShardWhoseStampsStayedKeepsOnlyTheStatementsFromBeforeTheRollback` failed before. It also closes a day after the rollback, which stays in doubt through a second loss.

**Cost.** None. If all relays restarted between that machine's last bill and the close, the day is still doubted.
