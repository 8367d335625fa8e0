"""Who can follow a car on the radio: not a listener without keys, and not a revoked car for long."""

import base64
import re
import shutil
import struct
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager

import listener
from dates import DAY_S, shifted
from fleet import GENERATED, PATIENCE_S, FleetTest, Member, free_port, until, watching
from listener import Heard
from namespaces import NO_CAPABILITIES, NamespaceTest

AHEAD, BEHIND, OTHER_AHEAD, OTHER_BEHIND = CARS = (0x1A2B3C4D, 0x2B3C4D5E, 0x3C4D5E6F, 0x4D5E6F7A)
LATITUDE, LONGITUDE = 36.8512345, -76.2954321
OFFER, JOIN, WELCOME, VIDEO, FEEDBACK, NOTICE, RECORDS, DEPOSIT = 1, 2, 3, 4, 6, 7, 14, 21
ONLY_NET_ADMIN = ["setpriv", "--bounding-set=-all,+net_admin", "--inh-caps=-all", "--no-new-privs"]


class Listener(NamespaceTest):
    """No relay runs, so streams start without one, and cars deposit their counts with each other."""

    def setUp(self) -> None:
        super().setUp()
        self.build_hub(ipv6=True)
        self.found_city(1, [f"[fd53:100::{site + 2}]:7400" for site in range(3)])
        self.sidelink("enrol", "car", *map(str, CARS))
        self.sidelink("revoke", "car", "1")  # so that cars compare their records

    def car_on_air(self, port: int, number: int, tables: str, privileges: list[str]) -> Member:
        host = self.host(f"car{port}")
        self.plug_in(host, port)
        self.shell(host, "ip -4 address flush dev radio0; nft flush ruleset")
        links = '[direct]\ninterface = "radio0"\n[cellular]\ninterface = "modem0"\n'
        car = self.member("car", number, f"site = 0\n{links}{tables}", host)
        car.program[: len(NO_CAPABILITIES)] = privileges
        return car

    @contextmanager
    def listening(self) -> Iterator[list[Heard]]:
        heard: list[Heard] = []
        command = [*self.hub, sys.executable, listener.__file__, str(self.folder / "air")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout and process.stdout.readline()
            yield heard
        heard += listener.read(self.folder / "air")

    def drive(self, ahead: Member, behind: Member) -> list[Heard]:
        def is_placed() -> bool:
            ahead.api("PUT", "position", latitude=LATITUDE, longitude=LONGITUDE, heading=90, speed=10)
            return str(LATITUDE)[:8] in behind.call("GET", "/v1/offers")[1]

        with self.listening() as heard:
            ahead.start()
            behind.start()
            until("a member reads its position", is_placed)
            behind.await_more("frames_received_total", 45)
            for car in (behind, ahead):
                car.send(15)
            for car in (behind, ahead):
                assert car.process
                self.assertEqual(car.process.wait(PATIENCE_S), 0)
        return heard

    def test_it_finds_no_car_no_position_and_nothing_that_ties_two_drives(self) -> None:
        tables = (GENERATED, watching(AHEAD), GENERATED, watching(OTHER_AHEAD))
        cars = [self.car_on_air(i + 1, CARS[i], tables[i], ONLY_NET_ADMIN) for i in range(len(CARS))]
        first, others, again = self.drive(*cars[:2]), self.drive(*cars[2:]), self.drive(*cars[:2])
        everything = first + others + again
        self.assertGreaterEqual(
            {heard.kind for heard in everything},
            {OFFER, JOIN, WELCOME, VIDEO, FEEDBACK, NOTICE, RECORDS, DEPOSIT},
        )

        text = b"".join(heard.head for heard in everything)  # in which four bytes may stand once by chance
        with self.subTest("position"):
            self.assertLessEqual(text.count(struct.pack(">i", round(LATITUDE * 1e7))), 1)
        for number in CARS:
            keys = tomllib.loads((self.folder / f"car-{number}.key").read_text())
            credential = base64.b64decode(keys["credential"])
            with self.subTest("car", number=number):
                self.assertLessEqual(text.count(number.to_bytes(4)), 1)
                self.assertEqual([at for at in (0, 32, 80) if credential[at:at + 8] in text], [])
        with self.subTest("clock"):
            self.assertEqual(listener.clock_fields(everything), set())
        for port in ("air1", "air2"):
            drives = [[heard for heard in drive if heard.port == port] for drive in (first, again)]
            rest = [heard for heard in others if heard.port in ("air3", "air4")]
            with self.subTest("marks", port=port):
                marks = listener.marks(drives[0], drives[1], rest)
                self.assertEqual(sorted(run.hex() for run in marks)[:20], [])
                self.assertFalse(set.intersection(*({heard.frame[6:12] for heard in one} for one in drives)))

    def test_a_car_without_privileges_changes_its_ip_address_and_says_what_stays(self) -> None:
        car = self.car_on_air(1, AHEAD, GENERATED, NO_CAPABILITIES)
        sources = []
        for _ in range(2):
            with self.listening() as heard:
                car.start().await_more('datagrams_total{link="direct",direction="out"}', 2)
                self.assertEqual(car.metric("radio_keeps_an_address"), 1)
                car.stop()
            sources.append({each.frame[22:38] for each in heard if each.payload})
        self.assertEqual([len(each) for each in sources], [1, 1])
        self.assertNotEqual(*sources)
        self.assertIn("cannot change the address of radio0", car.log.read_text())

    def test_an_interface_with_another_use_is_left_alone(self) -> None:
        car = self.car_on_air(1, AHEAD, GENERATED, ONLY_NET_ADMIN)
        self.shell(car.prefix, "ip address add 10.54.0.1/24 dev radio0")
        before = self.shell(car.prefix, "ip -brief link show radio0")
        self.assertEqual(car.start().metric("radio_keeps_an_address"), 1)
        self.assertEqual(self.shell(car.prefix, "ip -brief link show radio0"), before)
        self.assertIn("fe80::", self.shell(car.prefix, "ip address show radio0"))


class FormerMembers(FleetTest):
    def keeping_old_files(self, number: int) -> Member:
        """A car that is never told of its revocation."""
        (self.folder / "stolen").mkdir()
        for name in ("city.toml", f"car-{number}.key"):
            shutil.copy(self.folder / name, self.folder / "stolen")
        car = self.loopback_car(number, "[cellular]\nrepair = false\n", "site = 0")
        car.config.write_text(re.sub(r'(?m)^(city|identity) = "', r'\1 = "stolen/', car.config.read_text()))
        return car

    def sees(self, car: Member) -> bool:
        """Whether it reads car 1's offers, of which it is given time to hear several."""
        car.await_more('datagrams_total{link="direct",direction="in"}', 30)
        return bool(car.api("GET", "offers"))

    def test_a_revoked_car_reads_nothing_after_the_day_that_revoke_names(self) -> None:
        self.found_city(cars=3)
        thief = self.keeping_old_files(3)
        self.assertRegex(self.sidelink("revoke", "car", "3"), r"until the end of \d{4}-\d\d-\d\d")
        self.sidelink("renew", "--days", "200")
        cars = [self.loopback_car(1, GENERATED, "site = 0"), self.loopback_car(2, watching(1), "site = 0")]
        for days, seen in ((90, True), (92, False)):
            for car in cars:
                car.prefix = shifted(days * DAY_S)
                car.start()
            cars[1].await_more("frames_received_total", 10)
            self.assertEqual(self.sees(thief.start()), seen, days)
            for car in (*cars, thief):
                car.stop(9)

    def test_a_car_that_missed_a_rotation_is_not_ready_until_it_has_the_list(self) -> None:
        self.found_city(cars=3)
        parked = self.keeping_old_files(3)
        for words in (["rotate", "fleet"], ["renew", "--days", "120"], ["rotate", "fleet", "--finish"]):
            self.sidelink(*words)
        self.loopback_car(1, GENERATED, "site = 0").start()
        parked.start()
        until("it says what it lacks", lambda: "missed a rotation" in parked.call("GET", "/ready")[1])
        self.assertEqual(parked.metric("ready"), 0)
        shutil.copy(self.folder / "credentials.csv", self.folder / "stolen")
        parked.reload()
        until("it is ready, and reads offers", lambda: parked.metric("ready") and self.sees(parked))

    def test_a_fleet_of_0_7_0_streams_at_once_and_gets_secret_keys_by_a_rotation(self) -> None:
        self.found_city(cars=0)
        key = self.folder / "fleet.key"
        key.write_text(re.sub(r"radio_secrets.*\n", "", key.read_text()))
        self.sidelink("enrol", "car", "1-3")
        self.direct = {car: f"127.0.0.1:{free_port()}" for car in (1, 2, 3)}
        self.start_relays()
        thief = self.keeping_old_files(3).start()
        self.sidelink("revoke", "car", "3")
        # They have only what they had at the upgrade, and hear of all else from their relays.
        (self.folder / "car").mkdir()
        shutil.copy(self.folder / "city.toml", self.folder / "car")
        cars = [self.loopback_car(1, GENERATED, "site = 0"), self.loopback_car(2, watching(1), "site = 0")]
        for car in cars:
            car.config.write_text(car.config.read_text().replace('"city.toml"', '"car/city.toml"'))
            self.assertEqual(car.start().metric("radio_keys_public"), 1)
            self.assertIn("Rotate that key once", car.log.read_text())
        cars[1].await_more("frames_received_total", 10)
        self.assertTrue(self.sees(thief))

        for words in (["rotate", "fleet"], ["apply"], ["renew", "--days", "120"], ["apply"]):
            self.sidelink(*words)
        until("both are renewed", lambda: all("renewed credential" in car.log.read_text() for car in cars))
        self.sidelink("rotate", "fleet", "--finish")
        self.sidelink("apply")
        until("both use secret keys", lambda: not any(car.metric("radio_keys_public") for car in cars))
        for car in (*cars, thief):
            self.assertEqual(car.stop(), 0)
            self.assertEqual(car.start().metric("radio_keys_public"), car is thief)
        cars[1].await_more("frames_received_total", 10)
        self.assertFalse(self.sees(thief))
