# A car that was switched off with a stuck modem overbilled

**Found by** a model that read the journal and the manual for what they left open. It is J3.

**How it showed.** About 300 ms of bytes that never left were stored as sent. A modem that takes datagrams while it has no coverage still looks like
loss, since nothing on our side of its driver can tell.

**Cause.** A datagram was counted when it was queued.

**Fix.** See [the stamps](crowd-5-silent-gateway.md), which also gives the cost.

**Test.** `test_what_waits_for_a_silent_gateway_is_not_billed_even_at_a_stop` in `tests/programs/test_bills.py`.
The modem without coverage has an expected failure, `KnownBug.UplinksThatAModemTakesWithoutCoverageAreBilled`. Car and relay see exactly what they would if the
carrier had billed those uplinks and then lost them, so no rule of theirs can be right in both cases.
