# After a rollback, a machine that reads only single cars' bills doubts every closed day

**Found by** a model that tested from outside. It is wren-10, and is open. 0.6.0 has it too.

**Cause.** In a shard that the machine never stamped, every start is new to it, even the ledger's beginning, which every closer found.

**Why it is open.** Its error is a doubt, and each fix that we weighed fails on paper. None was built.

| option | why it lost |
| --- | --- |
| Take the stamped shard's verdict on that day for all | A close that is interrupted by the rollback and then finished is whole in that shard, and short in others. |
| Pass over a beginning that a later start follows | After the loss of every disk, a short close and a power cut, the day would be sure. |
| Stamp every shard at a machine's first bill | Those stamps outlive a rollback, so only the days that were closed by then are spared, as in ferret-5. |

**Test.** `KnownBugOfStamps.AShardThatWeNeverStampedKeepsTheStatementsFromBeforeARollback`.
