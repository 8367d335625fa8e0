# `doubt` left out the shards that showed no loss

**Found by** a model that tested from outside. They are wren-2, 3 and 4.

**How it showed.** After the manual's steps for a disaster, between a third and three quarters of the cars had sure bills of 0 bytes, for good.

- In wren-2, one of seven sites was destroyed and six came back from copies. Only that site's 177 shards recorded a loss.
- In wren-3, the timer closed a day in 79 shards before the witness of a rollback returned. Those took it for a day from before the loss.
- In wren-4, `doubt` was killed half-way, and its second run named only the shards that the first had reached.

**Cause.** Each shard was left to its own record, and the operator's word counted only if no shard had one.

**Fix.** `doubt` ends by putting the days that the loss touches in any shard in doubt in all of them. It leaves out an archived day that some shard merely lacks, since a restore mends that.

**Test.** `test_a_loss_that_only_some_shards_show_is_named_in_all`, `Stamps.ANamedLossOfOneShardReachesTheSameDaysInEveryShard` and `Stamps.ADayThatALossFindsHalfClosedIsInDoubtInEveryShardOnceTheLossIsNamed`. The finder's scripts hold.

**Cost.** In a city of over five sites, a loss that truly struck only some shards makes every car's bill of those days a lower bound, once its day is named. Disks that return after that no longer end the doubt.
A closed day that has been restored in only some shards by then can stay in doubt too.

**What lost.** On paper, recording the operator's word in the other shards. It goes by the date of a statement, so it would doubt the day that the timer closed on the morning of the loss, and would not mend wren-3.

**What is left.** In wren-3 those cars' bills are sure and low until `doubt` is run, and for good if `recover` let every shard close the day. A home that learns late of its rollback would have to tell which statements it has taken since, and no row says that.
`KnownBugOfWitnesses.OneThatComesAfterACloseLeavesNoSureBillOfThatDayThatIsLow` shows it.
