# `recover` reported success without three of five

**Found by** a model that tested from outside, as office-5.

**How it showed.** It exited 0, and the ledger stayed unsure.

**Cause.** It looked at the cover only while a relay was behind.

**Fix.** It refuses to leave any shard without a majority.

**Test.** `test_recover_refuses_to_leave_a_shard_without_a_majority` in `test_witness`.
