# A VPN's client was reset though the default route was by Ethernet

**Found by** a model that tested from outside. It is fennel-6, and came of the fix for [otter-4](otter-4-vpn-on-a-tap.md).

**How it showed.** A bridge joined an Ethernet and a VPN's tap, and the default gateway was on the Ethernet. HTTP clients beyond any VPN got a reset.

**Cause.** The default route counted as a tunnel if any port of its bridge was one.

**Fix.** The port on which its gateway was heard decides, as it does for a client.

**Test.** `test_that_vpn_is_answered_once_the_default_route_is_by_another_port_of_its_bridge` failed before.

**What stays.** A bridge that does not learn copies every answer into its VPN, which the modem may carry. The clients on its Ethernet are therefore still reset.
