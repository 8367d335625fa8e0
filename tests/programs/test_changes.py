"""Changes of many sites, and healing, on real relays."""

import re

from changing_fleet import ChangingFleet
from fleet import until


class ChangeTest(ChangingFleet):
    def test_a_fleet_grows_with_a_relay_dead_and_then_outlives_three_homes_of_a_shard(self) -> None:
        self.found(sites=4, cars=2, settings="heal_after_s = 1")
        self.drive_at(3)
        self.destroy(0)
        self.change_to(range(3, 11))
        self.settle()
        for site in 1, 2:
            self.destroy(site)

        until("the cars are billed", self.bills)
        self.sidelink("ledger", "backup", "all.db")

        def rows_at_home(site: int) -> int:
            said = self.sidelink("ledger", "restore", "all.db", f"--site={site}", f"--data=trial-{site}")
            return int(re.findall(r"(\d+) rows", said)[0])

        for site in sorted(range(4, 11), key=rows_at_home)[-3:]:
            self.destroy(site)
            self.settle()
        self.expect_exact_bills()

    def test_four_relays_that_have_restarted_serve_while_a_new_site_is_late(self) -> None:
        self.found(sites=4, cars=2)
        self.sidelink("site", "set", self.list_sites(range(5)))
        for relay in self.running.values():
            relay.stop()
        self.start_sites(range(4))
        self.drive_at(0)
        self.expect_exact_bills()
        self.start_sites([4])
        self.settle()
