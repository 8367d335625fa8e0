# New bytes made up for lost ones

**Found by** a model that tested from outside, as desk-6.

**How it showed.** Every disk was lost in the course of a day, and the cars drove on. The bill exited 1, and later 0, without whole streams that it
had shown before.

**Cause.** The witness is that of [J1](bug-J1-doubtful-bills.md). It kept one total for each shard's day.

**Fix.** For an open day that is today or yesterday it also keeps 32 streams of each shard, chosen by their hashes, and each must still have its
bytes. They are dropped once a sure bill has seen the day over, since its total then hardly grows.

**What lost, and wrong guesses.** Remembering a shortfall would miss one that is overtaken before the next bill, and nothing could show that a restore
had made it up. Totals for each car would hide it whenever those cars drive on.

**Cost.** It is a sample once a shard has over 32 streams in a day. A full city has about 1,250, so a loss of a hundredth of a day's streams meets
about 80 of the kept ones, but one car's bill, which reads one shard, meets one in a quarter of such cases. A bill that has today in it reads up to
two more days by stream.

**Test.** `test_one_cars_bill_is_noted_and_new_bytes_do_not_make_up_for_it`, seen to fail without the fix. The tester's script holds.
