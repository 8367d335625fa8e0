"""The key rotations of docs/security.md, step by step, on a running fleet."""

from fleet import GENERATED, FleetTest, Member, move_with_new_handshakes, until, watching


class Rotation(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.start_relays()
        self.sender = self.loopback_car(1, GENERATED, "site = 0").start()
        self.receiver = self.loopback_car(2, watching(1), "site = 0").start()

    def deliver(self, members: list[Member]) -> None:
        for member in members:
            member.reload()

    def assert_served_at(self, site: int) -> None:
        move_with_new_handshakes(self.sender, self.receiver, self.relays[site], site)
        until("that site is billed", lambda: self.billed("--site", str(site)) > 0)

    def test_relay_keys(self) -> None:
        self.sidelink("rotate", "relay", "0-2")
        self.deliver(self.relays)
        self.assert_served_at(1)
        self.deliver([self.sender, self.receiver])
        self.sidelink("rotate", "relay", "0-2", "--finish")
        self.deliver(self.relays)
        self.assert_served_at(2)

    def test_the_fleet_key(self) -> None:
        self.sidelink("rotate", "fleet")
        self.deliver(self.relays)
        self.sidelink("renew", ".")
        self.deliver([*self.relays, self.sender])
        self.assert_served_at(1)
        self.deliver([self.receiver])
        self.sidelink("rotate", "fleet", "--finish")
        self.deliver(self.relays)
        self.assert_served_at(2)
