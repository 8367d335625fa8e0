"""A fleet whose cars made their own keys. Car 1 streams, and the others watch it."""

import csv
import shutil
from pathlib import Path

from fleet import GENERATED, FleetTest, Member, watching

CITY = "city.toml"
LIST = "credentials.csv"


class HomesTest(FleetTest):
    """Every member has a folder of its own, so that it sees only the files that the test hands to it."""

    car_count = 3

    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=self.car_count)
        self.sidelink("revoke", "car", f"1-{self.car_count}")
        self.relays = [self.member("relay", site) for site in range(3)]
        tables = {1: GENERATED} | {car: watching(1) for car in range(2, self.car_count + 1)}
        self.cars = [self.loopback_car(car, table, "site = 0") for car, table in tables.items()]
        for member in self.members:
            home = self.folder / member.name
            home.mkdir()
            member.config = member.config.rename(home / "config.toml")
            shutil.copy(self.folder / CITY, home)
        for relay in self.relays:
            (self.folder / f"{relay.name}.key").rename(self.home(relay) / f"{relay.name}.key")
        for number, car in enumerate(self.cars, start=1):
            (self.folder / f"{car.name}.key").unlink()
            request = self.sidelink("keygen", "car", str(number), str(self.home(car) / f"{car.name}.key"))
            (self.folder / "request.csv").write_text(request)
            self.sidelink("sign", "request.csv", "--out", str(self.home(car) / LIST))

    def home(self, member: Member) -> Path:
        return member.config.parent

    def expiring(self, days: int) -> dict[str, str]:
        rows = csv.DictReader(self.sidelink("expiring", "--days", str(days), "--format", "csv").splitlines())
        return {row["car"]: row["needs"] for row in rows}
