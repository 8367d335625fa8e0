# A modem that was routed by a firewall's mark was not used

**Found by** a model that read how routes are looked up.

**How it showed.** The modem's only route was in a table that a mark picks. The car said that it had no route, and bought no repairs.

**Cause.** It asked for routes with no mark.

**Fix.** If a named modem has no route, the car asks again with each mark that a rule names. Nothing says whether the firewall marks our datagrams, so their count watches both neighbours that the kernel
might wait for: that route's gateway, and the relay itself, which an unmarked datagram is sent straight to.

**Test.** `test_a_modem_that_is_routed_by_a_firewalls_mark_is_used`, `Ipv4Outflows.LeaveOutWhatWaitsInVainForTheGatewayOfAMarkedRoute` and `Ipv4Outflows.LeaveOutWhatLacksTheMarkOfTheOnlyRoute`.

**What is left.** The kernel refuses an IPv6 datagram with no route before any firewall sees it, so such a modem needs an unmarked route too. That is so for every program.

**Cost.** A modem with no route reads the rules every 2 s.
