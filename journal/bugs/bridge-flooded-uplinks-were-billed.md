# Uplinks that a bridge flooded were billed

**Found by** a model that tested from outside, as a lead of tinder's.

**How it showed.** A modem that was one of a bridge's two ports was reset. Its uplinks were billed 2.3 to 2.7% too high in nine runs of nine, and over 20% in some earlier runs.

**Cause.** The bridge kept its carrier by the other port, and flooded that. Its driver stamped the datagrams, so they passed for sent.

**Fix.** `Bridges` follows the kernel's news of the port on which each neighbour was last heard. A datagram has left only if that port forwards and has a carrier. A port that returns under the same name takes its place,
and so does any other on which the gateway is then heard. Sending is not held up, so a gateway that has moved is still found. A relay on a bridge has the same rule.

**Wrong guess.** It had been left, in the belief that a car cannot know which port is the modem. The bridge's own table says so.

**Test.** `BridgedOutflows.*`. The lead on the real programs was 0.0% off in 12 runs of 12.

**What is left.** A gateway that was never heard since the process began has no known port. An [attempt](plover-6-a-bridge-that-knew-no-port.md) at that was undone. A VLAN or macvlan on top of a bridge is now followed.

**Cost.** While a gateway moves to another port, uplinks that are lost before it is heard there are not billed.
