# Answers to attaches that could not be sent were billed

**Found by** a model that tested from outside (crowd-12).

**How it showed.** A relay with no route to its cars billed them 1,606 bytes in 30 s, because those answers named no session to take them back from.
It is exact now.

**Cause.** A datagram was counted when it was queued.

**Fix.** See [the stamps](crowd-5-silent-gateway.md), which also gives the cost.

**Test.** `test_what_a_relay_cannot_send_is_not_billed` in `tests/programs/test_bills.py`.
