# A machine that had read only one car's bill put every closed day in doubt

**Found by** a model that tested from outside. It is cobalt-2.

**How it showed.** After the loss of every disk, `doubt` on such a machine made all closed days lower bounds for good.

**Cause.** It doubts the 255 shards that it never stamped too, and looked at a closer's findings only where it had a stamp.

**Fix.** In such a shard a statement is sound if its closer found none of the starts that the shard now has.

**Test.** `Stamps.AShardThatWeNeverStampedKeepsTheStatementsFromBeforeTheLossOfEveryDisk`.

cobalt-1, the same for days that 0.6.0 closed, stays. Only the deleted rule could vouch for them, and that rule gave a sure bill that was low.
