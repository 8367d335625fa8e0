# After a reload to IPv6, everyone still counted IPv4 headers

**Found by** a model that tested from outside (crowd-3).

**How it showed.** Sure bills were 2 to 5% short until a restart.

**Cause.** That of [the tariff](crowd-2-one-header-size.md).

**Fix.** The same. The case is now within 20 bytes of 220,523. We suppose that one downlink was on its way during the reload.

**Cost.** None.

**Test.** `test_a_reload_that_brings_ipv6_brings_its_headers` in `tests/programs/test_bills.py`.
