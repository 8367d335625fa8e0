"""Cars and relays on hosts of their own, each link on its own interface, with the kernel losing packets.

Every host hangs off one hub, which bridges the radios and routes the modems. The hub also counts what the
modems carry, as a carrier would.
"""

import json
import os
import subprocess
import unittest
from collections.abc import Sequence

from fleet import FleetTest, Member

LOSS_PERCENT = 1
# As under the packaged units. Without these, the kernel's network code treats root as any other user.
NO_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs"]
XDP_CAPABILITIES = ["setpriv", "--bounding-set=-all,+bpf,+net_admin,+net_raw,+ipc_lock", *NO_CAPABILITIES[2:]]


def can_make_namespaces() -> bool:
    probe = "unshare --net sh -c 'ip link add name air type bridge && nft add table inet probe'"
    return os.geteuid() == 0 and subprocess.run(probe, shell=True, capture_output=True).returncode == 0


@unittest.skipUnless(can_make_namespaces(), "network namespaces need root, iproute2 and nftables")
class NamespaceTest(FleetTest):
    xdp = os.environ.get("SIDELINK_DATAPATH") == "xdp"  # for its relays

    def host(self, name: str) -> list[str]:
        space = f"sidelink-{os.getpid()}-{name}"
        subprocess.run(["ip", "netns", "add", space], check=True)
        self.addCleanup(subprocess.call, ["ip", "netns", "delete", space])
        prefix = ["ip", "netns", "exec", space]
        self.shell(prefix, "ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
        return prefix

    def member(self, role: str, number: int, settings: str = "", prefix: Sequence[str] = ()) -> Member:
        xdp = self.xdp and role == "relay" and bool(prefix)
        if xdp:
            settings += '\ndatapath = "xdp"' + ("" if "interface" in settings else '\ninterface = "eth0"')
        member = super().member(role, number, settings, prefix)
        member.program[:0] = XDP_CAPABILITIES if xdp else NO_CAPABILITIES
        return member

    def shell(self, host: list[str], script: str) -> str:
        return subprocess.run(
            [*host, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    def cable(self, host: list[str], near: str, far: str) -> None:
        # Like a real interface, and unlike a virtual one, it carries datagrams one at a time.
        self.shell(
            host,
            f"ip link add {near} type veth peer name {far} netns {self.hub[-1]}\n"
            f"ip link set {near} gso_max_segs 1 up",
        )
        self.shell(self.hub, f"ip link set {far} gso_max_segs 1 up")

    def routed(self, host: list[str], near: str, far: str, subnet: int) -> str:
        stem, length = (f"fd53:{subnet}::", 64) if self.ipv6 else (f"10.53.{subnet}.", 24)
        self.cable(host, near, far)
        self.shell(self.hub, f"ip address add {stem}1/{length} dev {far}")
        self.shell(host, f"ip address add {stem}2/{length} dev {near}; ip route add default via {stem}1")
        return f"[{stem}2]:7400" if self.ipv6 else f"{stem}2:7400"

    def build_hub(self, ipv6: bool) -> None:
        self.ipv6 = ipv6
        self.hub = self.operator_prefix = self.host("hub")
        self.shell(
            self.hub,
            """
            ip link add name air type bridge mcast_snooping 0; ip link set air up
            echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
            nft add table inet carrier; nft add counter inet carrier billed
            nft 'add chain inet carrier tally { type filter hook forward priority 0; }'
            nft 'add rule inet carrier tally iifname "cell*" meta l4proto udp counter name billed'
            nft 'add rule inet carrier tally oifname "cell*" meta l4proto udp counter name billed'""",
        )

    def build_city(self, ipv6: bool, sites: int = 3) -> None:
        self.build_hub(ipv6)
        hosts = [self.host(f"relay{site}") for site in range(sites)]
        self.found_city(
            4, [self.routed(host, "eth0", f"site{site}", 100 + site) for site, host in enumerate(hosts)]
        )
        self.start_relays(hosts)

    def plug_in(self, host: list[str], number: int) -> None:
        self.routed(host, "modem0", f"cell{number}", number)
        self.cable(host, "radio0", f"air{number}")
        self.shell(self.hub, f"ip link set air{number} master air")
        self.shell(
            host,
            f"""
            ip address add 10.54.0.{number}/24 dev radio0
            nft add table inet radio; nft 'add chain inet radio fade {{ type filter hook input priority 0; }}'
            nft add rule inet radio fade iifname radio0 meta l4proto udp \
                numgen random mod 100 lt {LOSS_PERCENT} drop""",
        )

    def car(self, number: int, tables: str, keys: str = "") -> Member:
        return self.parked_car(number, tables, keys).start()

    def parked_car(self, number: int, tables: str, keys: str = "") -> Member:
        host = self.host(f"car{number}")
        self.plug_in(host, number)
        group = "" if self.ipv6 else 'group = "239.53.0.1:7401"'
        links = f'[direct]\ninterface = "radio0"\n{group}\n[cellular]\ninterface = "modem0"\n'
        site = number % len(self.relays)
        return self.member("car", number, f"site = {site}\n{keys}\n{links}{tables}", host)

    def carried(self) -> int:
        listing = json.loads(self.shell(self.hub, "nft -j list counter inet carrier billed"))
        return int(listing["nftables"][-1]["counter"]["bytes"])
