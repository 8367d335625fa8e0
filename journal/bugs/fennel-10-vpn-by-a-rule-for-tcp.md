# A VPN that only a rule for TCP led into was answered over the modem

**Found by** a model that tested from outside. It is fennel-10, and came of the fix for [otter-4](otter-4-vpn-on-a-tap.md).

**How it showed.** An IPv6 rule sent TCP into a tunnel while the modem had the default route. Its HTTP clients got answers, which were in no bill.

**Cause.** The client's link was looked up for TCP, and its next hop then again for UDP, which found the modem's and so no tunnel.

**Fix.** One lookup gives both.

**Test.** `test_a_vpn_that_only_a_rule_for_tcp_leads_into_is_not_answered_over_the_modem`. This fix has had no further tester.
