"""A rotation of the fleet's key in which the key files are renewed for less time than they had."""

import csv

from fleet import GENERATED, FleetTest, until, watching


class ShorterRenewal(FleetTest):
    def needs(self, days: int) -> list[str]:
        listed = self.sidelink("expiring", "--days", str(days), "--format", "csv")
        return [car["needs"] for car in csv.DictReader(listed.splitlines())]

    def test_a_key_file_that_a_new_fleet_key_renewed_for_less_time_is_not_called_void(self) -> None:
        self.found_city(cars=2)
        self.sidelink("rotate", "fleet")
        self.sidelink("renew", ".", "--days", "30")
        self.sidelink("rotate", "fleet", "--finish")
        credentials = self.folder / "credentials.csv"
        aside = credentials.rename(self.folder / "aside.csv")
        self.start_relays()
        self.loopback_car(1, GENERATED, "site = 0").start()
        self.loopback_car(2, watching(1), "site = 0").start()
        aside.rename(credentials)
        until("neither is listed", lambda: self.needs(14) == [])
        self.assertEqual(self.needs(40), ["drive", "drive"])
