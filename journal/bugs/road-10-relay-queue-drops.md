# What a relay's own queue dropped was billed

**Found by** a model that tested from outside (road-10).

**How it showed.** A bill was 22 to 24% too high behind a congested interface. It is exact now.

**Cause.** A datagram was counted when it was queued.

**Fix.** See [the stamps](crowd-5-silent-gateway.md), which also gives the cost.

**Test.** `test_what_the_queue_of_a_relay_drops_is_not_billed` in `tests/programs/test_bills.py`.
