# What a car's own queue dropped was billed

**Found by** a model that tested from outside (crowd-6).

**How it showed.** A bill was 2.7 to 4.6% too high behind a short queue. It is exact now.

**Cause.** A datagram was counted when it was queued.

**Fix.** See [the stamps](crowd-5-silent-gateway.md), which also gives the cost.

**Test.** `test_what_the_queue_of_a_car_drops_is_not_billed` in `tests/programs/test_bills.py`.
