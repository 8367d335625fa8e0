# A VPN on a tap was answered over the modem

**Found by** a model that tested from outside. It is otter-4.

**How it showed.** The car's HTTP answers went into a VPN that the modem carried, and were in no bill.

**Cause.** Every tap was taken for a virtual machine's. A bridge counted as a tunnel only if all its ports were tunnels, and a VLAN of a tunnel never did.

**Fix.** Any link with a tunnel below it may be cellular. On a bridge, the port on which the client was heard decides. A tap is a tunnel unless it has virtio's headers, which the kernel reports.

**Test.** `test_a_vpn_on_a_tap_is_answered_only_while_the_default_route_is_not_the_modems` and `test_of_a_bridge_with_such_a_vpn_only_the_other_ports_are_answered` run the real programs, and both got an answer before.
`test_a_virtual_machine_on_a_tap_is_answered` had opened its tap just as a VPN does, so no program could pass both. It now asks for those headers.

**Option that lost.** Taking every tap for a tunnel [reset virtual machines](sorrel-4-connections-and-lookups-fell-back.md).

**What is left.** The headers are a sign and no proof. By their sources, QEMU can ask for them and OpenVPN does not, but neither was run. A VPN that asks for them is still answered.

**Cost.** While the modem has the default route, a guest whose tap lacks those headers gets a reset.
