"""The ledger against the carrier's own count, on networks that the emulator does not have."""

import json
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from fleet import GENERATED, Member, until, watching
from known_bug import known_bug
from namespaces import NamespaceTest

COUNT_UDP = "meta l4proto udp counter name seen"
COUNT_IPV4 = "ip protocol udp counter name over4"

needs_relays_queue = unittest.skipIf(NamespaceTest.xdp, "AF_XDP passes the queue by")
needs_loopback = unittest.skipIf(NamespaceTest.xdp, "a relay on AF_XDP listens on its link alone")
needs_macvlan = unittest.skipIf(NamespaceTest.xdp, "AF_XDP needs a card")


class BillsTest(NamespaceTest):
    def metered_car(self, number: int, tables: str, script: str = "") -> Member:
        """Its packets are counted where they arrive, at either end of its modem, fragments and all."""
        car = self.parked_car(number, tables)
        for host, links in ((self.hub, f"cell{number}*"), (car.prefix, "modem0*")):
            self.shell(
                host,
                f"""nft add table inet meter{number}; nft add counter inet meter{number} seen
                nft 'add chain inet meter{number} door {{ type filter hook prerouting priority -450; }}'
                nft 'add rule inet meter{number} door iifname "{links}" {COUNT_UDP}'
                nft add counter inet meter{number} over4
                nft 'add rule inet meter{number} door iifname "{links}" {COUNT_IPV4}'""",
            )
        self.shell(car.prefix, script)
        return car

    def drive(self, sender: Member, receiver: Member) -> None:
        sender.start()
        receiver.start().await_more("frames_repaired_total", 3)

    def counter(self, host: list[str], number: int, name: str) -> dict[str, int]:
        listing = json.loads(self.shell(host, f"nft -j list counter inet meter{number} {name}"))
        return dict(listing["nftables"][-1]["counter"])

    def check_bills(self, *cars: Member, translated: bool = False, settle_s: float = 0) -> None:
        for car in reversed(cars):
            self.assertEqual(car.stop(), 0)
        time.sleep(settle_s)  # for a bill that could be right, and then grow
        for number, car in enumerate(cars, 1):
            carried = 0
            for host in (self.hub, car.prefix):
                carried += self.counter(host, number, "seen")["bytes"]
                # A translator lengthens only IPv4, and a stream's second relay may be reached over IPv6.
                carried += 20 * self.counter(host, number, "over4")["packets"] if translated else 0
            try:
                until("the bill is right", lambda: self.billed("--car", str(number)) == carried)  # noqa: B023
            finally:
                self.assertEqual(self.billed("--car", str(number)), carried)

    def add_ipv6(self, host: list[str], near: str, far: str, subnet: int) -> str:
        self.shell(self.hub, f"ip address add fd53:{subnet}::1/64 dev {far}")
        self.shell(host, f"ip address add fd53:{subnet}::2/64 dev {near}")
        self.shell(host, f"ip route add default via fd53:{subnet}::1")
        return f"[fd53:{subnet}::2]:7400"

    def build_mixed_city(self) -> None:
        """Only site 0 is listed under IPv6. No relay is told what to listen on."""
        self.build_hub(ipv6=False)
        hosts = [self.host(f"relay{site}") for site in range(3)]
        ipv4 = [self.routed(host, "eth0", f"site{site}", 100 + site) for site, host in enumerate(hosts)]
        ipv6 = [self.add_ipv6(host, "eth0", f"site{site}", 100 + site) for site, host in enumerate(hosts)]
        self.found_city(2, [ipv6[0], *ipv4[1:]])
        self.start_relays(hosts)


class Families(BillsTest):
    def test_each_car_of_a_mixed_city_pays_its_own_headers(self) -> None:
        self.build_mixed_city()
        cars = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        for number, car in enumerate(cars, 1):
            self.add_ipv6(car.prefix, "modem0", f"cell{number}", number)
        self.drive(*cars)
        for car in cars:
            car.api("PUT", "site", site=0)
        until("the stream is on IPv6", lambda: cars[1].api("GET", "status")["relay"] == 0)
        cars[1].await_more("frames_repaired_total", 3)
        self.check_bills(*cars)

    def check_bills_behind_a_balancer(self, ipv6: bool, backend: str) -> None:
        self.build_hub(ipv6)
        host = self.host("relay0")
        address = self.routed(host, "eth0", "site0", 100)
        self.sidelink("init", str(self.folder), "--cars", "2", "--sites", "1", "--addresses", address)
        script = Path(__file__).with_name("balancer.py")
        balancer = subprocess.Popen([*host, sys.executable, script, address, backend])
        self.addCleanup(balancer.wait)
        self.addCleanup(balancer.kill)
        settings = f'listen = "{backend}"\nquery_listen = "{address}"'
        self.relays = [self.member("relay", 0, settings, host).start()]
        cars = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        self.drive(*cars)
        self.check_bills(*cars)
        counted = sum(self.billed("--car", str(number)) for number in (1, 2))
        self.assertAlmostEqual(self.relays[0].metric("cellular_bytes_total") / counted, 1, delta=0.005)

    @needs_loopback
    def test_a_balancer_that_reaches_its_relay_over_ipv6_adds_no_headers(self) -> None:
        self.check_bills_behind_a_balancer(False, "[::1]:7500")

    @needs_loopback
    def test_one_that_reaches_it_over_ipv4_takes_none_away(self) -> None:
        self.check_bills_behind_a_balancer(True, "127.0.0.1:7500")

    def test_translated_cars_reach_both_families_and_pay_for_ipv6(self) -> None:
        self.build_mixed_city()
        cars = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        for number, car in enumerate(cars, 1):
            self.add_ipv6(car.prefix, "modem0", f"cell{number}", number)
            self.cable(car.prefix, "modem0clat", f"cell{number}clat")
            self.shell(self.hub, f"ip address add 10.53.9.1 peer 192.0.0.{number} dev cell{number}clat")
            self.shell(
                car.prefix,
                f"""ip -4 address flush dev modem0
                ip address add 192.0.0.{number} peer 10.53.9.1 dev modem0clat
                ip route add default via 10.53.9.1""",
            )
        self.drive(*cars)
        self.assertEqual(cars[0].api("GET", "status")["relay"], 1)
        self.check_bills(*cars, translated=True)

    def test_a_reload_that_brings_ipv6_brings_its_headers(self) -> None:
        self.build_city(ipv6=False)
        cars = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        for number, car in enumerate(cars, 1):
            self.add_ipv6(car.prefix, "modem0", f"cell{number}", number)
        self.drive(*cars)
        city = self.folder / "city.toml"
        moved = self.relays[1]
        address = self.add_ipv6(moved.prefix, "eth0", "site1", 101)
        for site in (0, 2):
            self.add_ipv6(self.relays[site].prefix, "eth0", f"site{site}", 100 + site)
        self.assertEqual(moved.stop(), 0)
        text = city.read_text().replace("10.53.101.2:7400", address)
        city.write_text(text.replace("version = 1", "version = 2", 1))
        moved.start()
        for member in (self.relays[0], self.relays[2], *cars):
            member.send(signal.SIGHUP)
        until("the stream is on IPv6", lambda: cars[1].api("GET", "status")["relay"] == 1)
        cars[1].await_more("frames_repaired_total", 3)
        self.check_bills(*cars)

    def test_fragments_are_billed(self) -> None:
        self.build_city(ipv6=False)
        narrow = "ip link set modem0 mtu 576"
        cars = self.metered_car(1, GENERATED, narrow), self.metered_car(2, watching(1), narrow)
        self.shell(self.hub, "ip link set cell1 mtu 576; ip link set cell2 mtu 576")
        self.drive(*cars)
        self.check_bills(*cars)


class Drivers(BillsTest):
    @needs_macvlan
    def test_a_bill_is_exact_with_a_dead_neighbour_and_a_driver_that_stamps_nothing(self) -> None:
        """The relays share a LAN of macvlans, and the third machine is not on it."""
        self.build_hub(ipv6=False)
        self.shell(
            self.hub,
            """ip link add wire up type veth peer name far; ip link set far up
            ip link add lan link wire up type macvlan mode bridge; ip address add 10.53.100.1/24 dev lan""",
        )
        hosts = [self.host(f"relay{site}") for site in range(3)]
        for site, host in enumerate(hosts):
            self.shell(self.hub, f"ip link add eth0 netns {host[-1]} link wire type macvlan mode bridge")
            self.shell(
                host,
                f"""ip link set eth0 up; ip address add 10.53.100.{10 + site}/24 dev eth0
                ip route add default via 10.53.100.1""",
            )
        self.found_city(2, [f"10.53.100.{10 + site}:7400" for site in range(3)])
        self.start_relays(hosts)
        self.shell(hosts[2], "ip link delete eth0")
        self.shell(hosts[1], "ip neigh flush to 10.53.100.12")
        cars = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        self.drive(*cars)
        self.check_bills(*cars, settle_s=4)


class Bridged(BillsTest):
    """The sender's modem is one of two ports of a bridge, and its gateway's hardware address is fixed."""

    def pair(self, link: str) -> tuple[Member, Member]:
        self.build_city(ipv6=False)
        sender, receiver = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        # Its downlinks are counted by the carrier, since the car's meter misses those during a reset.
        self.shell(sender.prefix, "nft flush chain inet meter1 door")
        self.shell(
            self.hub,
            f"""ip link set cell1 address 2:0:0:0:0:1
            nft 'add chain inet meter1 down {{ type filter hook forward priority 0; }}'
            nft 'add rule inet meter1 down oifname cell1 {COUNT_UDP}'""",
        )
        self.shell(
            sender.prefix,
            f"""ip address flush dev modem0; ip link set modem0 down; ip link set modem0 name usb0
            echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore  # or other links answer for the modem's address
            {link}
            ip link set usb0 up master $bridge
            ip link add cabin up master $bridge type veth peer name seat; ip link set seat up
            ip address add 10.53.1.2/24 dev modem0; ip route add default via 10.53.1.1
            ip neigh add 10.53.1.1 lladdr 2:0:0:0:0:1 dev modem0""",
        )
        return sender, receiver

    def test_known_bug_a_car_that_starts_while_its_modem_is_reset_bills_what_was_flooded(self) -> None:
        sender, receiver = self.pair("bridge=modem0; ip link add modem0 up address 2:0:0:0:0:2 type bridge")
        self.shell(sender.prefix, "ip link set usb0 nomaster")
        sender.start()
        receiver.start().await_more("frames_shown_total", 90)
        self.shell(sender.prefix, "ip link set usb0 master modem0")
        receiver.await_more("frames_repaired_total", 3)
        with known_bug():
            self.check_bills(sender, receiver)

    def test_a_car_on_a_macvlan_of_the_bridge_bills_nothing_that_was_flooded(self) -> None:
        sender, receiver = self.pair(
            "bridge=both; ip link add both up type bridge; ip link add modem0 link both up type macvlan"
        )
        self.drive(sender, receiver)
        self.shell(sender.prefix, "ip link set usb0 nomaster")
        receiver.await_more("frames_shown_total", 90)
        self.shell(sender.prefix, "ip link set usb0 master both")
        receiver.await_more("frames_repaired_total", 3)
        self.check_bills(sender, receiver)


class NeverLeft(BillsTest):
    def pair(self, sites: int = 3) -> tuple[Member, Member]:
        self.build_city(ipv6=False, sites=sites)
        cars = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        self.drive(*cars)
        return cars

    def drop_repairs_in_queue(self, host: list[str], link: str) -> None:
        def dropped() -> int:
            return int(json.loads(self.shell(host, f"tc -s -j qdisc show dev {link}"))[0]["drops"])

        self.shell(host, f"tc qdisc add dev {link} root tbf rate 100mbit burst 1000 limit 100k")
        until("the queue has dropped some", lambda: dropped() >= 3)
        self.shell(host, f"tc qdisc change dev {link} root tbf rate 100mbit burst 100k limit 100k")

    def test_what_the_queue_of_a_car_drops_is_not_billed(self) -> None:
        sender, receiver = self.pair()
        self.drop_repairs_in_queue(sender.prefix, "modem0")
        receiver.await_more("frames_repaired_total", 3)
        self.check_bills(sender, receiver)

    @needs_relays_queue
    def test_what_the_queue_of_a_relay_drops_is_not_billed(self) -> None:
        sender, receiver = self.pair()
        self.drop_repairs_in_queue(self.relays[1].prefix, "eth0")
        receiver.await_more("frames_repaired_total", 3)
        self.check_bills(sender, receiver)

    def test_bills_are_exact_behind_slow_queues_that_drop_their_oldest(self) -> None:
        sender, receiver = self.pair()
        for member, link in ((self.relays[1], "eth0"), (sender, "modem0")):
            self.shell(
                member.prefix,
                f"""tc qdisc add dev {link} root handle 1: htb default 1
                tc class add dev {link} classid 1:1 htb rate 1gbit burst 100k
                tc qdisc add dev {link} parent 1:1 pfifo_head_drop limit 3
                tc class change dev {link} classid 1:1 htb rate 40kbit""",
            )
            sender.await_more("frames_sent_total", 90)
            self.shell(member.prefix, f"tc class change dev {link} classid 1:1 htb rate 1gbit")
            receiver.await_more("frames_repaired_total", 3)
        self.check_bills(sender, receiver)

    @needs_relays_queue
    def test_nor_is_it_after_that_relay_has_once_been_flooded(self) -> None:
        self.build_city(ipv6=False)
        relay = self.relays[1]
        flood = "s.sendto(bytes(1200), ('10.53.101.2', 7400)) for s in [socket(type=2)] * 50000"
        relay.send(signal.SIGSTOP)
        self.shell(relay.prefix, f'/usr/bin/python3 -c "from socket import socket; [{flood}]"')
        relay.send(signal.SIGCONT)
        sender, receiver = self.metered_car(1, GENERATED), self.metered_car(2, watching(1))
        self.drive(sender, receiver)
        self.drop_repairs_in_queue(relay.prefix, "eth0")
        receiver.await_more("frames_repaired_total", 3)
        self.check_bills(sender, receiver)

    def test_what_a_relay_cannot_send_is_not_billed(self) -> None:
        sender, receiver = self.pair()
        relay = self.relays[1]
        self.shell(relay.prefix, "ip route add unreachable 10.53.0.0/22")
        if self.xdp:
            # For a relay with an `interface`, the kernel then seeks each car on that link, and no send fails.
            until("it seeks a car", lambda: "10.53.1.2" in self.shell(relay.prefix, "ip neigh show"))
            sender.await_more("frames_sent_total", 30)
        else:
            relay.await_more('send_errors_total{link="all"}', 3)
        self.shell(relay.prefix, "ip route del unreachable 10.53.0.0/22; ip route add 10.53.0.0/22 dev eth0")
        sender.await_more("frames_sent_total", 120)  # for longer than the kernel waits for an answer to ARP
        self.check_bills(sender, receiver)

    def test_what_waits_for_a_silent_gateway_is_not_billed_even_at_a_stop(self) -> None:
        sender, receiver = self.pair()
        self.shell(self.hub, "ip neigh replace 10.53.1.2 dev cell1 nud permanent lladdr " + self.mac(sender))
        self.shell(self.hub, "echo 8 > /proc/sys/net/ipv4/conf/cell1/arp_ignore")
        self.shell(sender.prefix, "ip neigh flush dev modem0")
        until("it says so", lambda: "stuck" in (sender.api("GET", "status")["modem_trouble"] or ""))
        sender.await_more("frames_sent_total", 120)
        stream = bytes.fromhex(sender.api("GET", "status")["streaming"]["stream"])[2:]  # less its day
        state = self.folder / "data/car-1/state"
        self.assertEqual(sender.stop(), 0)
        self.assertIn(stream, state.read_bytes())
        self.shell(sender.prefix, "ip neigh flush dev modem0")
        self.shell(self.hub, "echo 0 > /proc/sys/net/ipv4/conf/cell1/arp_ignore")
        sender.start()
        receiver.await_more("frames_repaired_total", 3)
        until("it has reported the last drive", lambda: stream not in state.read_bytes())
        # A running stream holds its own count and the relay's, for each of its two relays.
        until("it has reported all", lambda: sender.api("GET", "status")["entries_held"] <= 4)
        self.check_bills(sender, receiver)

    def test_no_backlog_grows_behind_a_slow_uplink(self) -> None:
        """It would leave at once when the uplink recovers, and break the cap."""

        def waiting() -> int:
            return int(json.loads(self.shell(sender.prefix, "tc -s -j qdisc show dev modem0"))[0]["qlen"])

        sender, receiver = self.pair(sites=9)
        self.shell(sender.prefix, "tc qdisc add dev modem0 root tbf rate 8kbit burst 1600 limit 1000000")
        until("some wait", lambda: waiting() > 0)
        sender.await_more("frames_sent_total", 450)
        self.assertLess(waiting(), 40)
        self.shell(sender.prefix, "tc qdisc change dev modem0 root tbf rate 100mbit burst 100k limit 100k")
        receiver.await_more("frames_repaired_total", 3)
        self.check_bills(sender, receiver)

    def mac(self, car: Member) -> str:
        return str(json.loads(self.shell(car.prefix, "ip -j link show modem0"))[0]["address"])
