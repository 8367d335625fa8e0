# A loss that one car's bill showed was forgotten in the other shards

**Found by** a model that tested from outside. It is plover-2, and was never released.

**How it showed.** An office saw a rollback in one car's bill, the timer closed the day short, and every disk was lost. Another car's day was then a sure 940 of 1,925 bytes.

**Cause.** The office marked the other shards as in doubt without looking at them, so it kept none of their starts.

**Fix.** Such a bill now looks at every shard, and remembers what each shows. That also counts for shards that the machine has never stamped.

**Test.** `test_a_loss_that_one_cars_bill_shows_is_remembered_in_every_shard` failed before.

**Cost.** One car's bill reads every shard while its machine is in doubt. A shard that does not answer then keeps only the mark, until a later bill.

**A lone relay.** That test, which has one relay, still failed with the fix. A lone relay writes no starts, so the fixes of ferret-1 and ferret-5 trusted too much there. Neither now applies without a start to go by,
so a fleet of one relay keeps those two false doubts.
