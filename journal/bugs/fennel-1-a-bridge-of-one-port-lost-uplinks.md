# Uplinks that left by a bridge of one port were never billed

**Found by** a model that tested from outside. It is fennel-1, and came of the fix for [plover-6](plover-6-a-bridge-that-knew-no-port.md).

**How it showed.** A car started without service, and its modem was a bridge's only port. If the carrier dropped for 1.5 s, the sure bill was 52,247 bytes of 62,647. If the bridge did not learn and the car restarted, it lacked 10,608 of 48,170.

**Cause.** An uplink for a gateway with no known port waited for its fate. It was left out if the port had changed its state since, or if the car stopped first.

**Fix.** The wait is undone, so such an uplink has left if the bridge has a carrier. A VLAN or macvlan is still followed to its bridge.

**Option that lost,** which was not built. Each uplink could remember which ports forwarded, and an answer to ARP could count as hearing the gateway. That would mend both cases, but not a car that stops having heard nothing.
Such a car sees the same whether the only port is its modem, or is what a reset has left of two. One of them must get a wrong bill, and the bridge of one port is the ordinary one.

**Test.** `BridgedOutflows.CountWhatLeftByTheOnlyPortBeforeItLostItsCarrier` and `CountWhatANewSocketSendsThoughItHearsNothing` failed before. Both cases on the real programs are exact.

**Cost.** Part of plover-6 is open again. A bridge of several ports bills its floods if the car starts during a reset, or if it never learns. The two known bugs of `BridgedOutflows` show that, and so does
`test_known_bug_a_car_that_starts_while_its_modem_is_reset_bills_what_was_flooded`.
