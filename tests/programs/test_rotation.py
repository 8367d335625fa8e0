"""The key rotations of docs/security.md, step by step, on a running fleet."""

from fleet import GENERATED, FleetTest, Member, until, watching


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
        """A move needs a new handshake, so it shows that the keys work now."""
        before = {name: self.relays[site].metric(name) for name in ("attaches_total", "seats_total")}
        for car in (self.sender, self.receiver):
            car.api("PUT", "site", site=site)
        until(f"both are at {site}", lambda: all(self.relays[site].metric(n) > before[n] for n in before))
        self.receiver.await_more("frames_received_total", 15)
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
