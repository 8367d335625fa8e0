# A maker's IPv4 multicast sockets were refused

**Found by** a model that tested from outside. It is inputs-9.

**How it showed.** The car said that the group's only route was by the modem, though the sockets and the config both named the radio.

**Cause.** Only `IPV6_MULTICAST_IF` was read, and `[direct] interface` was ignored.

**Fix.** It came with binding every socket to its link: a maker's socket with no known link takes `[direct] interface`. `IP_MULTICAST_IF` is still not read, so the config must name the radio.

**Test.** `HeldSockets.AMakersSocketsForAnIpv4GroupUseTheNamedRadio`.

**Cost.** None is known.
