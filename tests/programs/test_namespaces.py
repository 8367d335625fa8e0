"""Cars and relays on hosts of their own, each link on its own interface, with the kernel losing packets.

Every host hangs off one hub, which bridges the radios and routes the modems. The hub also counts what the
modems carry, as a carrier would.
"""

import json
import os
import signal
import subprocess
import time
import unittest
from pathlib import Path

from fleet import GENERATED, FleetTest, Member, until, watching

LOSS_PERCENT = 1


def can_make_namespaces() -> bool:
    probe = "unshare --net sh -c 'ip link add name air type bridge && nft add table inet probe'"
    return os.geteuid() == 0 and subprocess.run(probe, shell=True, capture_output=True).returncode == 0


@unittest.skipUnless(can_make_namespaces(), "network namespaces need root, iproute2 and nftables")
class Namespaces(FleetTest):
    def host(self, name: str) -> list[str]:
        space = f"sidelink-{os.getpid()}-{name}"
        subprocess.run(["ip", "netns", "add", space], check=True)
        self.addCleanup(subprocess.call, ["ip", "netns", "delete", space])
        prefix = ["ip", "netns", "exec", space]
        self.shell(prefix, "ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
        return prefix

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

    def build_city(self, ipv6: bool) -> None:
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
        hosts = [self.host(f"relay{site}") for site in range(3)]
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
        host = self.host(f"car{number}")
        self.plug_in(host, number)
        group = "" if self.ipv6 else 'group = "239.53.0.1:7401"'
        links = f'[direct]\ninterface = "radio0"\n{group}\n[cellular]\ninterface = "modem0"\n'
        return self.member("car", number, f"site = {number % 3}\n{keys}\n{links}{tables}", host).start()

    def carried(self) -> int:
        listing = json.loads(self.shell(self.hub, "nft -j list counter inet carrier billed"))
        return int(listing["nftables"][-1]["counter"]["bytes"])

    def check_bill(self, cars: list[Member]) -> None:
        for car in reversed(cars[1:]):
            self.assertEqual(car.stop(), 0)
        video = cars[0].metric("stream_bytes_total")  # the sender streams on while its receivers stop
        self.assertEqual(cars[0].stop(), 0)
        carried = self.carried()
        self.assertLess(carried, 0.08 * video)
        until("the ledger matches the carrier", lambda: abs(self.billed() - carried) <= 0.001 * carried)
        print(f"video {video:.0f}, carried {carried}, billed {self.billed()}")

    def check_convoy(self, ipv6: bool) -> None:
        self.build_city(ipv6)
        cars = [self.car(1, GENERATED)] + [
            self.car(number, watching(1), f'record = "drive-{number}"') for number in (2, 3, 4)
        ]
        cars[3].await_more("frames_received_total", 200)
        for car in cars[1:]:
            repaired, missed = car.metric("frames_repaired_total"), car.metric("frames_incomplete_total")
            print(f"{car.name}: repaired {repaired:.0f}, missed {missed:.0f}")
            self.assertGreater(repaired, 5)
            self.assertGreater(repaired, missed)
        # One transmission serves all three.
        on_air = cars[0].metric('payload_bytes_total{link="direct",direction="out"}')
        self.assertLess(on_air, 1.2 * cars[0].metric("stream_bytes_total"))
        self.check_bill(cars)
        self.check_recording(self.folder / "drive-2")

    def check_recording(self, folder: Path) -> None:
        (direct,), (cellular,) = folder.glob("*-direct-*.csv"), folder.glob("*-cellular.csv")
        scenario = self.folder / "replay.toml"
        scenario.write_text(
            f"duration_s = 6\n[[convoys]]\ncount = 2\n"
            f'[direct]\ntraces = ["{direct}"]\n[cellular]\ntraces = ["{cellular}"]\n'
        )
        self.sidelink("sim", str(scenario), "--out", "replay")
        loss = json.loads((self.folder / "replay/summary.json").read_text())["direct"]["loss"]
        self.assertAlmostEqual(loss * 100, LOSS_PERCENT, delta=0.8)

    def test_convoy_over_ipv4(self) -> None:
        self.check_convoy(ipv6=False)

    def test_convoy_over_ipv6(self) -> None:
        self.check_convoy(ipv6=True)

    def test_a_dead_modem_is_not_billed_and_stops_no_video(self) -> None:
        self.build_city(ipv6=True)
        self.car(1, GENERATED)
        receiver = self.car(2, watching(1))
        receiver.await_more("frames_repaired_total", 3)
        self.shell(self.hub, "ip link set cell2 down")
        until("the car knows", lambda: not receiver.api("GET", "status")["modem_up"])
        counted = receiver.metric("cellular_bytes_total")
        receiver.await_more("frames_received_total", 45)
        self.assertEqual(receiver.metric("cellular_bytes_total"), counted)
        self.shell(self.hub, "ip link set cell2 up; ip address replace fd53:2::1/64 dev cell2")
        receiver.await_more("frames_repaired_total", 3)

    def test_a_radio_and_a_modem_that_are_reset_come_back(self) -> None:
        self.build_city(ipv6=True)
        cars = [self.car(1, GENERATED), self.car(2, watching(1))]
        for number, car in enumerate(cars, 1):
            cars[1].await_more("frames_repaired_total", 1)
            self.shell(car.prefix, "ip link delete radio0; ip link delete modem0; nft flush ruleset")
            until("the car knows", lambda: not car.ready())
            self.plug_in(car.prefix, number)
            cars[1].await_more("frames_repaired_total", 3)

    def test_a_rolling_restart_loses_nothing(self) -> None:
        self.build_city(ipv6=False)
        cars = [self.car(1, GENERATED), self.car(2, watching(1)), self.car(3, watching(1))]
        for site, relay in enumerate(self.relays):
            cars[1].await_more("frames_repaired_total", 3)
            began = time.monotonic()
            self.assertEqual(relay.stop(signal.SIGTERM), 0)
            print(f"{relay.name} handed over in {time.monotonic() - began:.2f} s")
            self.assertNotIn("no other relay took over", relay.log.read_text())
            for car in cars:
                self.assertNotEqual(car.api("GET", "status")["relay"], site)
            cars[2].await_more("frames_repaired_total", 3)
            until(f"{relay.name} is ready again", relay.start().ready)
        self.check_bill(cars)
