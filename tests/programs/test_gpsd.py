"""Cars that take their positions from the real gpsd, which reads made-up NMEA from a terminal."""

import functools
import itertools
import operator
import os
import random
import subprocess
import time
import tty
import unittest
from pathlib import Path

from fleet import GENERATED, FleetTest, Member, free_port, until

GPSD = Path(__file__).parents[2] / "build/tools/gpsd/usr/sbin/gpsd"
SPEED = 14
KNOTS = 1.94384


def sentences(second: int, east: float, north: float, course: float, speed: float = SPEED,
              dilution: float = 1) -> bytes:
    """One fix of an ordinary receiver, a little north-east of 50 N, 0 E."""
    clock = f"12{second // 60:02}{second % 60:02}.00"
    place = f"50{30 + north / 1855.3:08.5f},N,000{30 + east / 1180.1:08.5f},E"
    bodies = [
        f"GPGGA,{clock},{place},1,09,{dilution:.1f},40.0,M,47.0,M,,",
        f"GPGSA,A,3,02,05,07,09,13,15,20,28,30,,,,1.8,{dilution:.1f},1.5",
        f"GPRMC,{clock},A,{place},{speed * KNOTS:.2f},{course:.1f},060125,,,A",
    ]
    return "".join(f"${b}*{functools.reduce(operator.xor, b.encode()):02X}\r\n" for b in bodies).encode()


@unittest.skipUnless(GPSD.exists(), "make test unpacks gpsd")
class Gpsd(FleetTest):
    def start_gpsd(self, port: int) -> int:
        return self.start_gpsd_of(1, port)[0]

    def start_gpsd_of(self, receivers: int, port: int) -> list[int]:
        """It listens on loopback. Its shared memory is its own, so no time daemon can hear of its dates."""
        terminals = dict(os.openpty() for _ in range(receivers))
        for ours, theirs in terminals.items():
            tty.setraw(theirs)
            os.fchmod(theirs, 0o666)
            self.addCleanup(os.close, ours)
            self.addCleanup(os.close, theirs)
        alone = ["unshare", "--ipc"] if os.geteuid() == 0 else []
        names = map(os.ttyname, terminals.values())
        gpsd = subprocess.Popen([*alone, str(GPSD), "-N", "-n", "-b", "-S", str(port), *names])
        self.addCleanup(gpsd.wait)
        self.addCleanup(gpsd.kill)
        return list(terminals)

    def follower_and_leader(self, receivers: int) -> tuple[Member, list[int]]:
        """The follower has that many receivers. The last terminal is the leader's."""
        self.found_city(2)
        cars, terminals = [], []
        for number, tables in enumerate(('[[outputs]]\nname = "dash"\nwatch = "ahead"\n', GENERATED), 1):
            port = free_port()
            terminals += self.start_gpsd_of(receivers if number == 1 else 1, port)
            tables += "\n[cellular]\nrepair = false"
            cars.append(self.loopback_car(number, tables, f'gpsd = "127.0.0.1:{port}"').start())
        until("both have found it", lambda: all("has no fix" in car.log.read_text() for car in cars))
        return cars[0], terminals

    def test_at_one_fix_a_second_the_leader_is_shown_within_ten_seconds_and_no_other_car(self) -> None:
        # Where each begins, east and north, and its course: ours, the leader, one behind and one oncoming.
        starts = {1: (0, 0, 0), 2: (0, 40, 0), 3: (0, -20, 0), 4: (-3.5, 200, 180)}
        self.found_city(len(starts))
        ports = {car: free_port() for car in starts}
        outputs = '[[outputs]]\nname = "dash"\nwatch = "ahead"\n'
        ours, *_ = cars = [
            self.loopback_car(
                car,
                "[cellular]\nrepair = false\n" + (outputs if car == 1 else GENERATED),
                f'gpsd = "127.0.0.1:{port}"',
            ).start()
            for car, port in ports.items()
        ]
        until("it says that gpsd is missing", lambda: "does not answer" in ours.log.read_text())
        terminals = {car: self.start_gpsd(port) for car, port in ports.items()}
        until("all have found it", lambda: all("has no fix" in car.log.read_text() for car in cars))

        noise = random.Random(1)
        began = time.monotonic()
        shown = []
        for second in range(14):
            for car, (east, north, course) in starts.items():
                north += SPEED * second * (-1 if course else 1)
                fix = sentences(second, east + noise.gauss(0, 0.4), north + noise.gauss(0, 0.4), course)
                os.write(terminals[car], fix)
            time.sleep(max(0, began + second + 0.9 - time.monotonic()))
            watching = ours.api("GET", "status")["watching"]
            shown.append([watch["car"] for watch in watching if not watch["view_lost"]])
            time.sleep(max(0, began + second + 1 - time.monotonic()))
        print(shown)
        self.assertIn([2], shown[:10])
        self.assertEqual({car for cars_shown in shown for car in cars_shown}, {2})
        self.assertAlmostEqual(ours.api("GET", "status")["ahead"]["metres"], 40, delta=5)

    def test_a_leader_is_shown_only_once_its_clock_has_been_set_back_to_the_truth(self) -> None:
        car, (ours, theirs) = self.follower_and_leader(receivers=1)
        began, seconds = time.monotonic(), itertools.count(1)

        def drive_until(words: str, ahead_s: int) -> None:
            for second in itertools.islice(seconds, 20):
                time.sleep(max(0, began + second - time.monotonic()))
                os.write(ours, sentences(second, 0, SPEED * second, 0))
                os.write(theirs, sentences(second + ahead_s, 0, SPEED * second + 12, 0))
                if words in str(car.api("GET", "status")["ahead"]):
                    return
            self.fail(car.log.read_text())

        drive_until("disagree about the time", ahead_s=2)
        list(itertools.islice(seconds, 3))
        drive_until("'metres': 12", ahead_s=0)

    def test_of_two_receivers_the_better_is_followed_though_the_other_reports_first(self) -> None:
        car, (rough, good, theirs) = self.follower_and_leader(receivers=2)
        began, gaps = time.monotonic(), []
        for second in range(1, 20):
            os.write(rough, sentences(second, 4, SPEED * second + 9, 0, dilution=4))
            time.sleep(0.06)
            os.write(good, sentences(second, 0, SPEED * second, 0))
            os.write(theirs, sentences(second, 0, SPEED * second + 40, 0))
            time.sleep(max(0, began + second - time.monotonic()))
            gaps.append(car.api("GET", "status")["ahead"]["metres"])
            if gaps[-3:] == [40] * 3:
                break
        self.assertEqual((gaps[-3:], set(gaps)), ([40] * 3, {None, 40}))

    def test_one_lost_sentence_does_not_cost_every_later_fix_its_heading(self) -> None:
        """It barely moves, so only its receiver's own speed and course can say which way it faces."""
        self.found_city(1)
        port = free_port()
        outputs = '[[outputs]]\nname = "dash"\nwatch = "ahead"\n'
        car = self.loopback_car(1, "[cellular]\nrepair = false\n" + outputs, f'gpsd = "127.0.0.1:{port}"')
        terminal = self.start_gpsd(port)
        began = time.monotonic()
        for second in range(1, 30):
            time.sleep(max(0, began + second - time.monotonic()))
            fix = sentences(second, second % 2 / 10, 0, 90, speed=9 if second % 4 == 0 else 0)
            *places, course = fix.splitlines(keepends=True)
            os.write(terminal, b"".join(places))
            time.sleep(0.1)
            if second != 3:
                os.write(terminal, course)
            if second == 4:
                car.start()
            elif second > 4 and "no car ahead" in car.api("GET", "status")["ahead"]["reason"]:
                return
        self.fail(car.api("GET", "status")["ahead"])
