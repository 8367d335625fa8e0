# Uplinks that left by a bridge of one port were never billed

**Found by** a model that tested from outside. These are fennel-1 and fennel-7, which came of the fix for [plover-6](plover-6-a-bridge-that-knew-no-port.md).

**How it showed.** A car started without service, and its modem was a bridge's only port. If the carrier dropped for 1.5 s, the sure bill was 52,247 bytes of 62,647. If the bridge did not learn and the car restarted, it lacked 10,608 of 48,170.
After 100 s without service, the stream also had no repair path for 10 s.

**Cause.** An uplink for a gateway with no known port waited for its fate. It was left out if the port had changed its state since, or if the car stopped first. Those that were counted at last were taken for ones that a stuck modem had held, and were charged to the budget again.

**Fix.** The wait is undone, so such an uplink has left if the bridge has a carrier. A VLAN or macvlan is still followed to its bridge.

**Option that lost,** which was not built. Each uplink could remember which ports forwarded, and an answer to ARP could count as hearing the gateway. That would mend both cases, but not a car that stops having heard nothing.
Such a car sees the same whether the only port is its modem, or is what a reset has left of two. One of them must get a wrong bill, and the bridge of one port is the ordinary one.

**Test.** `BridgedOutflows.CountWhatLeftByTheOnlyPortBeforeItLostItsCarrier` and `CountWhatANewSocketSendsThoughItHearsNothing` failed before. Both cases on the real programs are exact.

**A fault in a test.** The macvlan's test in `test_bills.py` had no path in 5 of 16 starts, with or without this change, because the bridge answered ARP for the macvlan's address. It now sets `arp_ignore`.

**Cost.** Part of plover-6 is open again. A bridge of several ports bills its floods if the car starts during a reset or just after one, or if it never learns. The wait had not wholly mended the latter (fennel-9). One such case of the tester's, which was 14% too low, is now 2.7% too high. The two known bugs of `BridgedOutflows` show that, and so does
`test_known_bug_a_car_that_starts_while_its_modem_is_reset_bills_what_was_flooded`.
