"""A fleet's limit while its five relays are cut in two, judged by the carrier's own count."""

from fleet import GENERATED, Member, until, watching
from namespaces import NamespaceTest

SPENT = "or the fleet, has reached"
LIMIT = 6_000_000
STEP = 2_000_000  # the most by which each car may pass a limit this small
FAR = '{ "site3", "site4", "cell3", "cell4" }'


def trouble(car: Member) -> str:
    status = car.api("GET", "status")
    return str(status["path_trouble"]) if status["path"] == "limit" else ""


def spent(*cars: Member) -> float:
    return sum(car.metric("cellular_bytes_total") for car in cars)


class LimitPartition(NamespaceTest):
    def stream(self, sender: int, viewer: int) -> tuple[Member, Member]:
        camera = self.parked_car(sender, "budget_percent = 50\n" + GENERATED)
        camera.config.write_text(camera.config.read_text().replace("[direct]", "[direct]\nadaptive = false"))
        cars = camera.start(), self.car(viewer, watching(sender))
        lose = "iifname radio0 udp length gt 600 numgen inc mod 45 lt 6 drop"
        self.shell(cars[1].prefix, f"nft add rule inet radio fade {lose}")
        return cars

    def await_stop(self, cars: tuple[Member, Member], why: str) -> None:
        while not any(map(trouble, cars)):
            self.assertLess(self.carried(), LIMIT + 4 * STEP)
            more = spent(*cars) + 200_000
            until("they spend more, or stop", lambda: spent(*cars) > more or any(map(trouble, cars)))
        self.assertIn(why, "".join(map(trouble, cars)))

    def test_each_side_stops_and_the_bill_is_within_the_stated_excess(self) -> None:
        self.build_city(ipv6=False, sites=5)
        (self.folder / "settings.toml").write_text(f'total_limit = "{LIMIT // 10**6} MB"\n')
        self.sidelink("apply")
        until("the excess is stated", lambda: "which it can pass by 8 MB" in self.sidelink("status"))
        near, far = self.stream(1, 2), self.stream(3, 4)
        for car in near + far:
            until("it has the settings", lambda: car.api("GET", "status")["settings_version"] == 1)
        self.shell(
            self.hub,
            f"""
            nft add table inet cut
            nft 'add chain inet cut halves {{ type filter hook forward priority 1; }}'
            nft 'add rule inet cut halves iifname {FAR} oifname != {FAR} drop'
            nft 'add rule inet cut halves iifname != {FAR} oifname {FAR} drop'""",
        )
        at_cut = [spent(car) for car in far]
        self.await_stop(far, "no relay")
        self.await_stop(near, SPENT)
        for car, before in zip(far, at_cut):
            self.assertLess(spent(car) - before, STEP)

        self.shell(self.hub, "nft delete table inet cut")
        until("the far side hears that it is spent", lambda: all(SPENT in trouble(car) for car in far))
        for car in near + far:
            self.assertEqual(car.stop(), 0)
        print(f"the carrier counted {self.carried()} bytes")
        self.assertTrue(LIMIT <= self.billed() <= self.carried() <= LIMIT + 4 * STEP, self.billed())
