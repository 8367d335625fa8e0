"""The procedures of docs/security.md as written. One car is parked throughout, and one is stolen."""

import base64
import shutil
import tomllib

from fleet import Member, move_with_new_handshakes, until
from homes import CITY, LIST, HomesTest


class KeyProcedures(HomesTest):
    car_count = 4

    def setUp(self) -> None:
        super().setUp()
        self.sender, self.viewer, self.parked, self.stolen = self.cars
        for relay in self.relays:
            shutil.copy(self.home(relay) / f"{relay.name}.key", self.folder)
        for member in (*self.relays, self.sender, self.viewer, self.stolen):
            member.start()
        self.stolen.await_more("frames_received_total", 15)
        self.sidelink("revoke", "car", "4")
        self.deliver(self.relays, CITY)
        until("the stolen car has no video", self.stolen_car_sees_nothing)

    def deliver(self, members: list[Member], *names: str) -> None:
        """The name `key` stands for each member's own key file."""
        for member in members:
            for name in names:
                file = f"{member.name}.key" if name == "key" else name
                shutil.copy(self.folder / file, self.home(member))
            member.reload()

    def assert_served(self, viewer: Member, site: int) -> None:
        move_with_new_handshakes(self.sender, viewer, self.relays[site], site)

    def stolen_car_sees_nothing(self) -> bool:
        before = self.stolen.metric("frames_received_total")
        self.viewer.await_more("frames_received_total", 60)
        return self.stolen.metric("frames_received_total") == before

    def assert_only_the_parked_car_returns_with(self, name: str) -> None:
        self.stolen.stop()
        for car in (self.parked, self.stolen):
            shutil.copy(self.folder / name, self.home(car))
        self.assert_served(self.parked.start(), 0)
        until("it is billed", lambda: self.billed("--car", "3") > 0)
        self.assertIn("revoked", self.sidelink("car", str(self.stolen.config), expect=2))

    def test_a_start_that_cannot_read_the_renewal_forgets_no_later_revocation(self) -> None:
        self.sidelink("renew", "--days", "120")
        self.deliver(self.relays, LIST)
        until("the sender is renewed", lambda: "took a renewed" in self.sender.log.read_text())
        self.sender.stop()
        self.sender.start()
        self.stolen = self.parked.start()
        self.stolen.await_more("frames_received_total", 15)
        self.sidelink("revoke", "car", "3")
        self.deliver(self.relays, CITY)
        until("that car has no video", self.stolen_car_sees_nothing)
        for member in (*self.cars, *self.relays):
            member.stop()

        (renewal,) = self.folder.glob("**/car-1/**/renewal")
        signature = renewal.with_name("state").read_bytes()[-64:]  # of the last revocation
        renewal.unlink()
        renewal.mkdir()
        self.sender.start().stop()
        self.assertIn(signature, renewal.with_name("state").read_bytes())

    def test_a_renewal_and_a_new_fleet_key(self) -> None:
        self.sidelink("renew", "--days", "120")
        self.deliver(self.relays, LIST)
        until("the cars that drive are renewed", lambda: self.expiring(100) == {"3": "drive"})

        self.sidelink("rotate", "fleet")
        self.deliver(self.relays, CITY)
        self.sidelink("renew", "--days", "200")
        self.deliver(self.relays, LIST)
        until("the new key has renewed them", lambda: self.expiring(150) == {"3": "drive"})
        self.sidelink("rotate", "fleet", "--finish")
        self.deliver(self.relays, CITY)
        self.assert_served(self.viewer, 1)
        self.assertEqual(self.expiring(14), {"3": "file"})
        self.assert_only_the_parked_car_returns_with(LIST)

        (renewal,) = self.home(self.sender).glob("**/renewal")
        renewal.unlink()
        renewal.mkdir()
        self.sender.reload()
        self.assertTrue(self.sender.ready(), "a reload that cannot read the renewal keeps the one in use")

        self.deliver([self.viewer], CITY)  # by which only its stored renewal is good
        self.viewer.stop()
        self.viewer.let_hang(self.folder)
        (self.folder / "misread").touch()
        self.viewer.start().await_more("frames_received_total", 15)
        self.assertFalse((self.folder / "misread").exists())

    def test_a_car_that_has_learnt_a_new_fleet_key_takes_a_key_file_that_it_signed(self) -> None:
        self.sidelink("rotate", "fleet")
        self.deliver(self.relays, CITY)
        state = self.home(self.viewer) / "data/car-2/state"
        newest = base64.b64decode(tomllib.loads((self.folder / CITY).read_text())["fleet"]["records"][-1])
        until("it has stored that key", lambda: state.exists() and newest in state.read_bytes())
        self.sidelink("revoke", "car", "2")
        self.sidelink("enrol", "car", "2")
        self.deliver([self.viewer], "key")
        self.deliver(self.relays, CITY)
        self.viewer.stop()
        self.assert_served(self.viewer.start(), 1)

    def test_new_keys_for_the_relays_and_a_stolen_one(self) -> None:
        self.sidelink("rotate", "relay", "0-2")
        self.deliver(self.relays, "key")
        self.deliver([*self.relays, self.sender, self.viewer], CITY)
        self.sidelink("rotate", "relay", "0-2", "--finish")
        self.deliver(self.relays, "key", CITY)
        self.assert_served(self.viewer, 1)

        self.sidelink("revoke", "relay", "2")
        self.sidelink("rotate", "relay", "2")
        self.deliver(self.relays[2:], "key", CITY)
        self.deliver([*self.relays[:2], self.sender, self.viewer], CITY)
        self.assert_served(self.viewer, 2)
        self.assert_only_the_parked_car_returns_with(CITY)
