"""A fleet of an earlier release is upgraded one member at a time, under load, in either order.

It follows the changelog's steps. That release makes the fleet and its configs. The kernel loses some
video, and counts the cellular bytes.
"""

import functools
import json
import os
import shutil
import socket
import subprocess
import time
import unittest
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import datetime

from aired import Viewing, loss_rule
from fleet import SIDELINK, FleetTest, Member, free_port, until, watching
from outside import capture
from scripted_camera import Camera, shoot

EARLIER = os.environ["SIDELINK_EARLIER"]
VIDEO = '[video]\nsource = "road"\nwidth = 640\nheight = 360\nbitrate_mbps = 1.5\nautostart = true\n'

# Who watches whom, in the order of the upgrade. The first three are a ring, so each release sends to each.
# Car 1 also has an audience of both releases.
WATCHES = {1: 3, 4: 1, 2: 1, 3: 2, 5: 1}
SENDERS = set(WATCHES.values())
CONTROL_SENDER, CONTROL_VIEWER = 6, 7
FLEETS_MAX = 3


class NoVerdict(Exception):
    """Video was interrupted, but only where the machine or the test's own loss explains it."""


@unittest.skipUnless(os.path.exists(EARLIER), "the earlier release is not built, which `make earlier` does")
@unittest.skipUnless(os.geteuid() == 0 and len(socket.if_nameindex()) == 1, "it needs root and a namespace")
class RollingUpgrade(FleetTest):
    """Its two subclasses are run, each with its own release."""

    def setUp(self) -> None:
        super().setUp()
        self.last_bill = 0
        ports = [free_port() for _ in range(3)]
        addresses = ",".join(f"127.0.0.1:{port}" for port in ports)
        subprocess.run([EARLIER, "init", self.folder, "--cars", "5", "--addresses", addresses], check=True)
        self.radios = {car: free_port() for car in (*WATCHES, CONTROL_SENDER, CONTROL_VIEWER)}
        self.direct = {car: f"127.0.0.1:{self.radios[car]}" for car in WATCHES}
        relays = ", ".join(map(str, ports))
        losses = "\n".join(loss_rule(self.radios[car], car) for car in WATCHES)
        subprocess.run("ip link set lo gso_max_segs 1".split(), check=True)  # or a batch has only one header
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""
            table ip street {{
              counter cellular {{ }}
              chain heard {{
                type filter hook input priority 0;
                udp dport {{ {relays} }} udp sport != {{ {relays} }} counter name cellular
                udp sport {{ {relays} }} udp dport != {{ {relays} }} counter name cellular
                {losses}
              }}
            }}""")
        self.addCleanup(subprocess.check_call, "nft delete table ip street".split())

    def metered(self) -> int:
        listing = json.loads(subprocess.check_output("nft -j list counter ip street cellular".split()))
        return int(listing["nftables"][-1]["counter"]["bytes"])

    def earlier(self, *words: str, expect: int = 0) -> str:
        done = subprocess.run([EARLIER, *words], cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(done.returncode, expect, done.stdout + done.stderr)
        return done.stdout if expect == 0 else done.stderr

    def expect_a_sure_bill_that_has_grown(self) -> None:
        before, self.last_bill = self.last_bill, self.billed()
        self.assertGreater(self.last_bill, before)
        self.assertLessEqual(self.last_bill, self.metered())

    def upgrade(self, member: Member) -> None:
        self.assertEqual(member.stop(), 0)
        member.program = [str(SIDELINK)]
        member.start()

    def await_video_and_repairs(self, cars: list[Member]) -> None:
        for name, more in {"frames_shown_total": 30, "frames_rescued_total": 3}.items():
            for car, target in [(car, car.metric(name) + more) for car in cars]:
                until(f"{car.name}'s {name} reaches {target}", lambda: car.metric(name) >= target)

    def start_earlier_fleet(self) -> list[Member]:
        self.relays = [self.member("relay", site) for site in range(3)]
        cars = [self.loopback_car(car, VIDEO * (car in SENDERS) + watching(sender))
                for car, sender in WATCHES.items()]
        for member in self.relays + cars:
            member.program = [EARLIER]
            member.start()
        self.await_video_and_repairs(cars)
        return cars

    def upgrade_the_operator(self, cars: list[Member]) -> None:
        self.earlier("ledger", "backup", "earlier.db")
        self.backed_up = self.earlier("ledger", "--backup=earlier.db", "--format=csv")
        self.last_bill = json.loads(self.earlier("ledger", "--format=json"))["total"]["bytes"]
        self.sidelink("sign-city")
        for member in self.relays + cars:
            member.reload()
        self.await_video_and_repairs(cars)
        self.sidelink("status")
        self.expect_a_sure_bill_that_has_grown()

    def start_the_control_stream(self) -> list[Member]:
        """It runs the earlier release, so no slowness of this one can excuse itself."""
        folder = self.folder.with_name("control")
        nowhere = f"127.0.0.1:{free_port()}"
        subprocess.run([EARLIER, "init", folder, "--cars", "7", "--addresses", nowhere], check=True)
        radio = '[cellular]\nrepair = false\n[direct]\nlisten = "127.0.0.1:{}"\npeers = ["127.0.0.1:{}"]\n'
        sender, viewer = self.radios[CONTROL_SENDER], self.radios[CONTROL_VIEWER]
        pair = [Member(folder, "car", CONTROL_SENDER, radio.format(sender, viewer) + VIDEO, ()),
                Member(folder, "car", CONTROL_VIEWER,
                       radio.format(viewer, sender) + watching(CONTROL_SENDER), ())]
        self.members += pair
        for car in pair:
            car.program = [EARLIER]
            car.start()
        pair[1].await_more("frames_shown_total", 30)
        return pair

    def blanks_since(self, car: Member, began: float) -> list[float]:
        lines = [line.split("\t") for line in self.sidelink("seen", f"data/{car.name}").splitlines()]
        times = [datetime.fromisoformat(line[0]).timestamp() for line in lines if line[2:3] == ["lost"]]
        return [at for at in times if at >= began]

    def replace_and_judge(self, relay: Member, cars: list[Member]) -> None:
        path = self.folder / "radio.pcap"
        ports = " or ".join(f"udp dst port {port}" for port in self.radios.values())
        with closing(capture.Capture("lo", 400, ports, path)):
            began = time.time()
            before = [car.metric("views_lost_total") for car in cars]
            self.upgrade(relay)
            self.await_video_and_repairs(cars)
            blanks = [car.metric("views_lost_total") - count for car, count in zip(cars, before)]
            time.sleep(1.1)  # tcpdump takes its packets once a second
        packets = list(capture.read(path, 0))
        breaks = []
        for car, count, number in zip(cars, blanks, WATCHES):
            viewing = Viewing(packets, number, self.radios[number], lossy=True)
            breaks += [(at, f"{car.name} dropped frame {frame}", False)
                       for at, frame in viewing.whole_frames_dropped()]
            if count:
                until("its record has the blanks", lambda: len(self.blanks_since(car, began)) >= count)
                breaks += [(at, f"{car.name} lost its view", viewing.lost_enough_to_blank(at))
                           for at in self.blanks_since(car, began)]
        control = Viewing(packets, CONTROL_VIEWER, self.radios[CONTROL_VIEWER], lossy=False)
        if breaks:
            kept = shutil.copytree(self.folder, SIDELINK.parent / "kept" / f"upgrade-{began:.0f}")
            print(f"as {relay.name} was replaced: {breaks}. The capture and the records are in {kept}")
            self.assertEqual([what for at, what, by_loss in breaks
                              if not by_loss and not control.was_late_before(at)], [])
            raise NoVerdict

    def upgrade_relays(self, cars: list[Member]) -> None:
        control = self.start_the_control_stream()
        for relay in self.relays:
            self.replace_and_judge(relay, cars)
            until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
            self.expect_a_sure_bill_that_has_grown()
        for car in control:
            self.assertEqual(car.stop(), 0)
        self.assertTrue((self.folder / "stamps-seen").exists())

    def upgrade_cars(self, cars: list[Member]) -> None:
        for car in cars:
            self.upgrade(car)
            self.await_video_and_repairs(cars)
            self.expect_a_sure_bill_that_has_grown()

    def upgrade_a_fleet(self, *steps: Callable[[list[Member]], None]) -> list[Member]:
        for _ in range(FLEETS_MAX):
            with suppress(NoVerdict):
                cars = self.start_earlier_fleet()
                for step in (self.upgrade_the_operator, *steps):
                    step(cars)
                return cars
            self.tearDown()
            self.doCleanups()
            self.setUp()
        self.fail("video was interrupted in the upgrade of every fleet")

    def expect_exact_bill(self, cars: list[Member]) -> None:
        for car in cars:
            car.api("DELETE", "streaming")
        for car in cars:
            until(f"{car.name} is in no stream", lambda: car.api("GET", "status")["path"] == "idle")
        for car in cars:
            self.assertEqual(car.stop(), 0)
        time.sleep(3)
        print(f"billed {self.billed()} bytes of {self.metered()}")
        self.assertAlmostEqual(self.billed(), self.metered(), delta=self.metered() / 1000)
        self.assertEqual(self.sidelink("ledger", "--backup=earlier.db", "--format=csv"), self.backed_up)

    def expect_a_change_of_sites_to_keep_the_bill(self) -> None:
        before = self.billed()
        self.sidelink("site", "add", "3", f"--address=127.0.0.1:{free_port()}", "--position=0,0")
        self.member("relay", 3).start()
        for relay in self.relays:
            relay.reload()
        status = functools.partial(subprocess.run, [SIDELINK, "status"], cwd=self.folder, capture_output=True)
        until("the shards have moved", lambda: status().returncode == 0)
        self.assertEqual(self.billed(), before)

    def expect_revocation_to_hold(self, relays_run: str, cars_run: str) -> None:
        def thief_sees_nothing() -> bool:
            before = thief.metric("frames_received_total")
            honest.await_more("frames_received_total", 30)
            return thief.metric("frames_received_total") == before

        self.relays = [self.member("relay", site) for site in range(3)]
        cars = [self.loopback_car(1, VIDEO), *(self.loopback_car(car, watching(1)) for car in (2, 4))]
        for member in self.relays + cars:
            member.program = [cars_run if member in cars else relays_run]
            member.start()
        _, honest, thief = cars
        thief.await_more("frames_received_total", 15)
        self.sidelink("revoke", "car", "100-700")
        self.sidelink("revoke", "car", "4")
        for relay in self.relays:
            relay.reload()
        until("the revoked car has no video", thief_sees_nothing)

    def test_earlier_cars_learn_of_a_revocation_from_our_relays(self) -> None:
        self.expect_revocation_to_hold(relays_run=str(SIDELINK), cars_run=EARLIER)

    def test_our_cars_learn_of_a_revocation_from_earlier_relays(self) -> None:
        self.expect_revocation_to_hold(relays_run=EARLIER, cars_run=str(SIDELINK))

    def test_relays_first_keeps_video_repairs_and_an_exact_bill(self) -> None:
        cars = self.upgrade_a_fleet(self.upgrade_relays, self.upgrade_cars)
        self.expect_exact_bill(cars)
        self.expect_a_change_of_sites_to_keep_the_bill()

    def test_cars_first_keeps_video_repairs_and_an_exact_bill(self) -> None:
        cars = self.upgrade_a_fleet(self.upgrade_cars, self.upgrade_relays)
        self.expect_exact_bill(cars)


class FromTheLastRelease(RollingUpgrade):
    def expect_a_change_of_sites_to_keep_the_bill(self) -> None:
        super().expect_a_change_of_sites_to_keep_the_bill()
        self.assertEqual(json.loads(self.earlier("ledger", "--format=json"))["total"]["bytes"], self.billed())


class FromTheOldestRelease(RollingUpgrade):
    def upgrade_relays(self, cars: list[Member]) -> None:
        super().upgrade_relays(cars)
        (self.folder / "bills-seen.txt").unlink()

    def expect_a_change_of_sites_to_keep_the_bill(self) -> None:
        super().expect_a_change_of_sites_to_keep_the_bill()
        self.assertIn("a command of 0.5.0 cannot follow", self.earlier("ledger", expect=1))

    def test_an_earlier_car_gets_no_unverified_video_that_it_could_not_label(self) -> None:
        port, camera = free_port(), Camera(shoot())
        self.addCleanup(camera.close)
        video = f'[video]\nautostart = true\nrtp = "127.0.0.1:{port}"\ncapture_delay_ms = 0\n'
        sender = self.loopback_car(1, video + "reencode = false\nrequire_reports = false").start()
        camera.send_to(port)
        viewer = self.loopback_car(2, watching(1))
        viewer.program = [EARLIER]
        viewer.start()
        until("the sender says why", lambda: "a car of 0.5.0" in sender.log.read_text())
        until("the viewer says why", lambda: "may have frozen" in viewer.call("GET", "/v1/status")[1])
        self.assertEqual(viewer.metric("frames_shown_total"), 0)
        self.upgrade(viewer)
        viewer.await_more("frames_shown_total", 10)
