"""Interfaces that are made anew, and addresses that change, under programs that have no capabilities."""

import os
import resource
import signal

from fleet import GENERATED, until, watching
from namespaces import NamespaceTest


class Resets(NamespaceTest):
    def test_video_and_repairs_return_with_a_radio_and_a_modem(self) -> None:
        self.build_city(ipv6=False)
        cars = self.car(1, GENERATED), self.car(2, watching(1))
        for number, car in enumerate(cars, 1):
            cars[1].await_more("frames_repaired_total", 1)
            self.shell(car.prefix, "ip link delete radio0; ip link delete modem0; nft flush ruleset")
            self.plug_in(car.prefix, number)
        cars[1].await_more("frames_repaired_total", 3)

    def test_a_relay_serves_again_once_its_interface_is_back(self) -> None:
        self.build_hub(ipv6=False)
        host = self.host("relay0")
        self.found_city(2, [self.routed(host, "eth0", "site0", 100)])
        self.relays = [self.member("relay", 0, 'interface = "eth0"', host).start()]
        self.shell(host, "ip link delete eth0")
        self.routed(host, "eth0", "site0", 100)
        self.car(1, GENERATED)
        self.car(2, watching(1)).await_more("frames_repaired_total", 1)

    def test_a_relay_serves_again_once_its_first_link_has_its_name_back(self) -> None:
        """It is paused during each swap, and has too few descriptors to give its workers the other link."""
        self.build_hub(ipv6=False)
        host = self.host("relay0")
        self.found_city(2, [self.routed(host, "eth0", "site0", 100)])
        self.shell(host, "ip link add spare type veth peer name spare-end")
        relay = self.member("relay", 0, 'interface = "eth0"\nworkers = 3', host).start()
        self.relays = [relay]
        assert relay.process
        held = len(os.listdir(f"/proc/{relay.process.pid}/fd"))
        sockets = self.shell(host, "ss -Hlun").count("%eth0")
        limits = resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, (held + 4, limits[1]))

        def swap() -> None:
            relay.send(signal.SIGSTOP)
            self.shell(host, "ip link set eth0 down; ip link set eth0 name old")
            self.shell(host, "ip link set spare name eth0; ip link set old name spare")
            relay.send(signal.SIGCONT)

        swap()
        until("it has moved", lambda: "%eth0" in self.shell(host, "ss -Hlun"))
        swap()
        resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, limits)
        self.shell(host, "ip link set eth0 up; ip route add default via 10.53.100.1")
        until("it has moved back", lambda: self.shell(host, "ss -Hlun").count("%eth0") == sockets)
        self.car(1, GENERATED)
        self.car(2, watching(1)).await_more("frames_repaired_total", 1)

    def test_a_renumbered_relay_reaches_a_peer_that_is_listed_under_its_second_address(self) -> None:
        self.build_hub(ipv6=False)
        hosts = [self.host(f"relay{site}") for site in range(2)]
        for site, host in enumerate(hosts):
            self.routed(host, "eth0", f"site{site}", 100 + site)
        self.shell(hosts[1], "ip address add 10.53.101.7/24 dev eth0")
        self.found_city(1, ["10.53.100.2:7400", "10.53.101.7:7400"])
        everywhere = 'listen = "[::]:7400"\nquery_listen = "[::]:7400"'
        relays = [self.member("relay", site, everywhere, host).start() for site, host in enumerate(hosts)]
        until("they are ready", lambda: all(relay.ready() for relay in relays))
        self.shell(
            hosts[0],
            """echo 1 > /proc/sys/net/ipv4/conf/all/promote_secondaries
            ip address add 10.53.100.3/24 dev eth0; ip address del 10.53.100.2/24 dev eth0""",
        )
        until("it misses its peer", lambda: relays[0].metric("ledger_peers_reachable") == 0)
        city = self.folder / "city.toml"
        city.write_text(city.read_text().replace("100.2:", "100.3:").replace("version = 1", "version = 2", 1))
        for relay in relays:
            relay.send(signal.SIGHUP)
        until("they meet again", lambda: all(relay.metric("ledger_peers_reachable") == 1 for relay in relays))
