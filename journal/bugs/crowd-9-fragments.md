# IP fragments were not counted

[Counting on evidence](../counting-on-evidence.md) has replaced this fix in whole or in part.

**Found by** a model that tested from outside (crowd-9).

**How it showed.** Bills were 1.35% short at an MTU of 1,200, and 2.9% at 576.

**Cause.** Both ends added one header for each datagram.

**Fix.** They are part of [the tariff](crowd-2-one-header-size.md). A car has its uplink's MTU from the route, and its downlink's from the
fragments that arrive. Billed datagrams no longer forbid fragmenting, so none is lost to discover the path's MTU. Bills are exact at 1,200 and at 576,
where the worst window was 7.86% at 12 Mbps.

**What lost, and wrong guesses.** The relay learns of fragments up to a round late, which left a bill 40 bytes short. It now takes up the car's copy
of its own count from a report. See also [link-3](link-3-narrow-mtu.md).

**Cost.** The kernel numbers each IPv4 datagram of a relay. We did not measure that apart from the stamps.

**Test.** `test_fragments_are_billed` in `tests/programs/test_bills.py`, and `Tariff.CountsEachFragmentAsIpv4CutsThem`.
