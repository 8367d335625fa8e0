"""A ledger that begins again on empty disks, in a city whose sites have changed."""

from changing_fleet import ChangingFleet
from fleet import until


class RefoundingTest(ChangingFleet):
    def stop_all(self) -> None:
        for member in [*self.cars.values(), *self.running.values()]:
            member.stop()
        self.running.clear()

    def test_a_disk_that_returns_is_taken_in(self) -> None:
        self.found(sites=1, cars=2)
        self.drive_at(0)
        self.change_to([0, 1])
        self.settle()
        before = until("the cars are billed", self.bills)
        self.stop_all()
        mislaid = (self.folder / "data").rename(self.folder / "mislaid")
        self.start_sites([0, 1])
        self.settle()

        self.destroy(0)
        (mislaid / "relay-0").rename(self.folder / "data" / "relay-0")
        self.start_sites([0])
        self.settle()
        after = {row["car"]: row["bytes"] for row in self.ask("ledger", "--by", "car")[1]["rows"]}
        self.assertTrue(all(after[car] >= before[car] for car in before), (before, after))

    def test_new_sites_give_no_sure_bill_once_old_ones_that_they_never_met_are_revoked(self) -> None:
        self.found(sites=1, cars=2)
        self.drive_at(0)
        until("an entry is saved", lambda: self.running[0].metric("ledger_entries_saved_total"))
        self.stop_all()
        self.sidelink("site", "set", self.list_sites([1]))
        self.sidelink("revoke", "relay", "0")
        self.start_sites([1])
        until("it waits", lambda: "without site 0" in self.running[1].call("GET", "/ready")[1])
        self.assertIsNone(self.bills())
        self.sidelink("recover", "--without", "0", "--accept-loss")
        self.assertIn("loss was accepted", self.ask("ledger")[1]["warning"])

    def test_a_disk_that_returns_after_a_further_change_is_taken_in(self) -> None:
        self.found(sites=1, cars=1)
        self.stop_all()
        disk = self.folder / "data" / "relay-0"
        mislaid = disk.rename(self.folder / "mislaid")
        self.sidelink("site", "set", self.list_sites([0, 1]))
        self.start_sites([0, 1])
        self.settle()
        self.change_to([0, 1, 2])
        self.settle()

        self.destroy(0)
        mislaid.rename(disk)
        self.start_sites([0])
        self.settle()
