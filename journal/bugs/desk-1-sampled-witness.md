# A bill for one car, site or stream was hardly checked against earlier bills, and never noted

**Status.** Replaced by [stamps](../ledger-stamps.md).

**Found by** a model that tested from outside, as desk-1 and desk-2.

**How it showed.** After every disk was lost, `--car` gave a sure 2,551 bytes where it had given 4,008, as soon as any later day had been billed. On a
machine that had shown only `--car` bills it gave a sure 0.

**Cause.** The witness is that of [J1](J1-doubtful-bills.md). To keep such bills quick, only the last noted day of the period was read again, and
only noted days were noted.

**Fix.** Every bill reads its shards' totals for its whole period, compares them all, and notes them all.

**What lost, and wrong guesses.** A file of every car's every stream would need no second read and would be exact, but it grows by about 7 MB a day in
a full city.

**Cost.** A car's bill also reads its shard's, which has about 160 cars, and a bill for a site or a stream also reads the fleet's.

**Test.** `test_a_later_day_hides_no_loss_from_any_bill` and `test_one_cars_bill_is_noted_and_new_bytes_do_not_make_up_for_it` in
`tests/programs/test_witness.py`, seen to fail without the fix. The tester's scripts hold.
