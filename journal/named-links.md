# A device is reached by a link that is named or closed

**Decision.** Peers, cameras, players and gpsd use the link that the config names. With none named they use the kernel's choice only if that link is closed: built-in
Ethernet or Wi-Fi from which no route leads on. The fence remembers nothing.

**Status.** It stands. It replaces the rule of [wire-4](bugs/wire-4-one-rule-for-the-fence.md) and the patches before it.

## The problem

The fence of 0.5.0 listed the links that it suspected, and trusted the rest. It had been widened five times: for VPNs, for a modem's subnet, for a modem's other name,
for links that were down, and for gateways that answer ARP. It remembered each address's narrowest route, and sent probes to compare hardware addresses.
A tester then added a second modem, and a display's video left by it, unbilled (networks-1). A bridged VPN still leaked (wire-4), and the memory shut out a display for a whole drive (link-2).
A list of suspects is never complete, so the burden of proof had to move.

## Options

| option | verdict |
| --- | --- |
| Let `[cellular] interface` be a list | The modem that nobody listed still leaks, as does the VPN. |
| Refuse only routes with a gateway | A modem that answers for its subnet has none. |
| Demand a name for every link | It is the simplest, but stops every 0.5.0 car with `peers` or a camera on a cable of its own, where there is no doubt. |
| One list of links that are safe | An Ethernet that holds both a camera and a router is safe for the camera, and not for a display whose own link is down. A name must belong to a device. |
| Named for each device, or closed | Chosen. |

The options were judged by reasoning against the networks in `tests/node/cellular_fence_test.cpp`, and only the last was built.

**Cost.** A device beside a router, or on a USB Ethernet, needs one more key. A named link that comes back under another name is lost, unless it was named by an alternative name.

**The limit.** A modem that passes for a built-in Ethernet, has no route beyond its subnet, and covers a device's address gives the same tables as a cable to that device. Only a name tells them apart.
The check for USB reads the driver's bus, and has not been tried on such hardware.

## Others of the kind

| guess | now |
| --- | --- |
| A route was asked for without its protocol and ports, so a rule by port was not seen (networks-5). | They are in the question. We considered accepting a route in any table, which would cover a firewall's marks too. But without its rule such a route carries nothing, and the datagrams would be billed. |
| The first interface in 192.0.0.0/29 was the modem's translator. | It must be the only one, with no other link that could carry its IPv6, or be named in `[cellular] translator`. |
| An address was ours if it could be bound, which `ip_nonlocal_bind` makes true of all. | The kernel's local table says. |
| A multicast `rtp` was bound and never joined (networks-7). | It is joined on the camera's link, and again whenever that link is new. |

## The library's log

The library replaced spdlog's default logger unless that had a name, and so took its host's log (networks-6). Writing into the host's logger would let its disk hold up video.
A logger of our own at each of 78 calls would hold only until someone wrote `spdlog::warn` again. So the linker redirects the library's one way to the default logger.

## What a second look found

A model that had not written the rule sent datagrams through 32 networks. Two kinds left by the modem although the link was named.

- **A firewall's mark.** The kernel routes a marked datagram again, and then forgets the interface that `IP_PKTINFO` gave. Only a bound socket holds, so those that carry video now bind
  themselves to the fence's link. Refusing wherever a rule has a mark would have stopped sound cars. A camera's RTCP reports can still be rerouted so.
- **A bridge or macvlan of the modem.** Only the modem's own interface was held to its subnet. Now any link on its wire is. A VLAN is not, since it may lead to another router.
