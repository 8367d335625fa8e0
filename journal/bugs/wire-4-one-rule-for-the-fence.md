# The fence let video through for a link that was never up, and was misled by new names

Its rule has been replaced by [named links](../named-links.md).

**Found by** models that tested from outside, as wheel-1, wire-4, port-2 and port-5. [The mend of lens-2](lens-2-same-subnet.md) had caused port-2.

**How it showed.** A display whose link had been down since the start was sought on the subnet of the modem, or of a bridged VPN. A modem that came back from a
reset as `wwan1` carried 3.5 MB of a display's video in 10 s. A radio that came back as `wlan1` was never used again.

**Cause.** The fence knew a link only by its name, and only once it had carried something. It believed any address on the modem's subnet to be a neighbour.

**Fix.** There is one rule: an address is sought only on the link where it belongs, and by a link that may lead over cellular only if it is a neighbour there.

- It belongs to the narrowest route that it has had, or to the subnet of a link that is down. A link is known by its name or by the car's address on it.
- A neighbour answers ARP with another hardware address than the gateway's. That outweighs where it has been before, or a depot's network with the same subnet would shut a
  display on the router's Ethernet out for the drive, as a model found that tested from outside (link-2).
- The gateway is asked for too if nothing has used it yet. At first it was not asked for a peer's sake, and offers went on crossing the modem (link-9).
- While no interface has the modem's name, the modem counts as not named.

**Cost.** A camera, gpsd or display on the modem's Ethernet waits 100 to 200 ms at the start. To make the kernel ask for it, the car sends an empty datagram with a
hop limit of 1, ten times a second until there is an answer. A modem that bridges may pass those few on, at 28 bytes each. A router's second address needs a route of
its own.

**What lost, and wrong guesses.** Treating each bridge with a TAP port as a tunnel would cut off cameras behind any machine that runs a virtual one. Keeping every
address from any wider route would strand a display whose subnet a depot's network had once covered.

**What is left.** If a link has had no address since the start, and a bridged VPN's own subnet covers the display, the kernel's tables are those of a display that
is on that bridge. `test_known_bug_a_display_without_a_link_is_sought_on_a_bridged_vpns_subnet` shows it. Without a gateway to compare with, and over IPv6,
a neighbour cannot prove itself, so link-2 remains there, and has an expected failure too. Trusting such an address would bring lens-2 back.

**Test.** Eight tests in `tests/programs/test_fence.py`, from `test_nor_is_it_if_its_link_was_never_up` on. The tester's scripts for port-2 and port-5 hold.
