# New bytes made up for lost ones

**Status.** Replaced by [stamps](../ledger-stamps.md).

**Found by** a model that tested from outside, as desk-6.

**How it showed.** Every disk was lost in the course of a day, and the cars drove on. The bill exited 1, and later 0, without whole streams that it
had shown before.

**Cause.** The witness is that of [J1](J1-doubtful-bills.md). It kept one total for each shard's day.

**Fix.** For an open day that is today or yesterday it also keeps every stream, by a hash, and each must still have its bytes. They are dropped once a
sure bill has seen the day over, since its total then hardly grows.

**What lost, and wrong guesses.** Remembering a shortfall would miss one that is overtaken before the next bill, and nothing could show that a restore
had made it up. Totals for each car would hide it whenever those cars drive on.

A first fix kept 32 streams of each shard, where a full city has about 1,250, and so missed most small losses in one car's bill.

**Cost.** By arithmetic, a full city's file has about 9 MB for each of those two days, and every bill reads and rewrites it. A bill that has today in it
reads up to two more days by stream.

**Older days.** An open day of the last 62 that is no longer running keeps each car's bytes, so a parked car that reports late hides no other car's loss. By arithmetic, that is under 1 MB for each such
day of a full city. A shard's days are read once more whenever their totals have changed. The test is `EarlierBills.AnotherCarsLateBytesHideNoLossInADayThatIsLongOver`, seen to fail without this.

**What is left.** A car's late bytes can still hide its own loss in an older day, and new adjustments can hide lost ones. So can late bytes that make a shard's total just what it was. To keep those streams
too, a fleet that closes monthly would rewrite 280 MB at each bill, and read its month twice. A file for each shard would mend the first, and was not built.
`KnownBugOfEarlierBills.LateStreamsHideALostOneInAnOpenDayThatIsLongOver` shows it.

**Test.** `EarlierBills.NewStreamsHideNoLostOne` and `test_one_cars_bill_is_noted_and_new_bytes_do_not_make_up_for_it`, seen to fail without the fix. The tester's script holds.
