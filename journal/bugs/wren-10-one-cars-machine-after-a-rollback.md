# After a rollback, a machine that reads only single cars' bills doubts every closed day

**Found by** a model that tested from outside. It is wren-10, and is open. 0.6.0 has it too.

**Cause.** In a shard that the machine never stamped, every start is new to it, even the ledger's beginning, which every closer found.

**Why it is open.** No fix was tried, for lack of time. Its error is a doubt, and the earlier rules that believed more closers gave sure bills that were low.

**Test.** `KnownBugOfStamps.AShardThatWeNeverStampedKeepsTheStatementsFromBeforeARollback`.
