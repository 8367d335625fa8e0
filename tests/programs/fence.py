"""A city whose carrier counts what crosses a modem and is for no relay."""

import json

from namespaces import NamespaceTest


class FenceTest(NamespaceTest):
    def city(self, ipv6: bool = False) -> None:
        self.build_city(ipv6)
        relays = "ip6 daddr fd53:100::/24" if ipv6 else "ip daddr 10.53.100.0/22"
        self.shell(
            self.hub,
            f"""nft add counter inet carrier stray
            nft 'add chain inet carrier door {{ type filter hook prerouting priority 0; }}'
            nft 'add rule inet carrier door {relays} accept'
            nft 'add rule inet carrier door iifname "cell*" meta l4proto {{udp,tcp}} counter name stray'""",
        )

    def strays(self) -> int:
        listing = json.loads(self.shell(self.hub, "nft -j list counter inet carrier stray"))
        return int(listing["nftables"][-1]["counter"]["bytes"])
