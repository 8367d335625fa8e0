"""The city file, keys and configs of earlier releases, in the folders version-N, under this release."""

import functools
import re
import shutil
import socket
import tomllib
from pathlib import Path

from fleet import FleetTest, Member, free_port, until

ATTACH = 8  # the kind of datagram with which a car came to a relay


class FromVersion3(FleetTest):
    version = 3

    def setUp(self) -> None:
        super().setUp()
        shutil.copytree(Path(__file__).parent / f"version-{self.version}", self.folder)
        for key in self.folder.glob("*.key"):
            key.chmod(0o600)
        moved = functools.cache(lambda _: f"127.0.0.1:{free_port()}")
        for file in self.folder.glob("*.toml"):
            file.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda old: moved(old[0]), file.read_text()))

    def start(self, role: str, number: int) -> Member:
        config = (self.folder / f"{role}-{number}.toml").read_text()
        member = self.member(role, number)
        member.config.write_text(config)
        member.http = tomllib.loads(config)["http"]
        return member.start()

    def test_the_fleet_streams_and_bills_and_keeps_its_revocation(self) -> None:
        # The credentials are renewed because they may have expired. That checks their old signatures.
        self.assertIn("car 9 was revoked", self.sidelink("renew", ".", expect=2))
        relays = [self.start("relay", site) for site in range(3)]
        until("the relays are ready", lambda: all(relay.ready() for relay in relays))
        cars = [self.start("car", number) for number in (1, 2, 3)]
        until("both receivers join", lambda: (cars[0].api("GET", "status")["streaming"]["receivers"] == 2))
        for number, car in enumerate(cars, 1):
            until(f"car {number} has a relay", lambda: car.api("GET", "status")["relay"] is not None)
            until(f"car {number} is billed", lambda: self.billed("--car", str(number)) > 0)

    def test_rotations_that_were_begun_can_be_finished(self) -> None:
        self.sidelink("rotate", "relay", "1", "--finish")
        refusal = self.sidelink("rotate", "fleet", "--finish", expect=2)
        self.assertIn("would shut out car 1, car 3, relay 0", refusal)
        self.sidelink("renew")
        self.sidelink("rotate", "fleet", "--finish")
        self.assertIn("no rotation", self.sidelink("rotate", "fleet", "--finish", expect=2))
        self.sidelink("renew", "car-2.key")
        (self.folder / "elsewhere").mkdir()
        for name in ("city.toml", "car-1.key"):
            shutil.copy(self.folder / name, self.folder / "elsewhere")
        config = self.folder / "elsewhere/car.toml"
        config.write_text('city = "city.toml"\nidentity = "car-1.key"\ndata = "data"\n[direct]\n'
                          f'listen = "127.0.0.1:{free_port()}"\npeers = ["127.0.0.1:{free_port()}"]\n')
        self.assertIn("signed this credential is retired", self.sidelink("car", str(config), expect=2))

    def test_the_first_renewal_lists_every_member_that_has_a_key_file(self) -> None:
        self.sidelink("renew")
        for key in self.folder.glob("car-*.key"):
            key.unlink()
        self.assertIn("Renewed 7 credentials", self.sidelink("renew"))
        self.sidelink("rotate", "fleet", "--finish")
        self.assertIn("Renewed 7 credentials", self.sidelink("renew"))


class FromVersion5(FromVersion3):
    version = 5

    def test_the_drivers_record_reads_as_it_did(self) -> None:
        data = Path(__file__).parents[1] / "node/version-5"
        self.assertEqual(self.sidelink("seen", str(data)), (data / "seen.txt").read_text())


class FromVersion2(FromVersion3):
    """It also had an older wire."""

    version = 2

    def test_each_party_on_the_old_wire_is_named(self) -> None:
        sites = tomllib.loads((self.folder / "city.toml").read_text())["sites"]
        ports = [int(site["address"].split(":")[1]) for site in sites]
        self.sidelink("renew", "relay-0.key")
        relay = self.start("relay", 0)
        parties = {"relay 1": ports[1], "a car": free_port(), "relay 2": ports[2]}
        for port in parties.values():
            with socket.socket(type=socket.SOCK_DGRAM) as old:
                old.bind(("127.0.0.1", port))
                old.sendto(bytes([self.version << 5 | ATTACH]) + bytes(226), ("127.0.0.1", ports[0]))
        for who, port in parties.items():
            named = f"{who} at 127.0.0.1:{port} speaks an older version"
            until(f"{who} is named", lambda: named in relay.log.read_text())

    def test_a_car_that_no_relay_has_ever_answered_suspects_the_old_wire(self) -> None:
        # An older relay answers nothing of this version, so to a car it is the same as none.
        self.sidelink("renew", ".", expect=2)
        sender, _ = (self.start("car", number) for number in (1, 2))
        until("it names the likely cause", lambda: "or speaks an older version" in sender.log.read_text())


class FromVersion1(FromVersion2):
    version = 1
