# A day that one shard showed to be closed after a loss was believed in the others

**Found by** a model that tested from outside. It is wren-5, and was never released.

**How it showed.** The office read one car's bill, all disks went back, the timer closed the day short, and every disk was then lost. That car's day was unsure, but another's was a sure 0 of 1,275 bytes.

**Cause.** Each shard's statement was judged by that shard's stamps alone, and the second loss had erased the start that showed the first.

**Fix.** One car's bill that finds a loss already looks at every shard. It now doubts a closed day that any of them does. [`doubt`](wren-2-to-4-doubt-left-shards-out.md) then records that day in all.

**Test.** `test_a_day_that_one_shard_shows_to_be_closed_after_a_loss_is_in_doubt_for_every_car` failed before.

**Cost.** A false doubt of one shard's statement now reaches every car's bill of that day, as it did the fleet's.
