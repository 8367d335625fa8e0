"""Lets weeks pass and demands a clean verdict. Then doctors the bills, to see each check fail."""

from dataclasses import replace

from . import wire
from .doctoring import SceneTest
from .scenes import weeks_rules
from .scenes.weeks import Weeks


class WeeksPass(SceneTest[Weeks]):
    name = "weeks"

    def setUp(self) -> None:
        super().setUp()
        self.scene.traffic = replace(self.scene.traffic)

    def bill_again(self, day: str, up: int, open_bytes: int) -> None:
        """One more bill, in which car 1 has a further line."""
        last = self.scene.bills[-1]
        line = last.lines[0] | {"car": "1", "day": day, "site": "9", "up_bytes": str(up), "down_bytes": "0",
                                "bytes": str(up), "open_bytes": str(open_bytes)}
        self.scene.bills = [*self.scene.bills, replace(last, lines=[*last.lines, line])]

    def test_every_promise_held(self) -> None:
        self.assert_held()

    def test_a_backlog_that_is_acknowledged_and_never_billed(self) -> None:
        self.scene.bills = [
            replace(bill, lines=[line for line in bill.lines if line["adjustment_bytes"] == "0"])
            for bill in self.scene.bills]
        self.assert_broken("ledger.acknowledged_entry_lost")

    def test_a_rolled_back_car_is_billed_twice(self) -> None:
        repeated = max(entry.up for _, car, _, entry in weeks_rules.acknowledgements(self.scene) if car == 1)
        self.bill_again("2030-01-01", repeated, repeated)
        self.assert_broken("ledger.double_counted")

    def test_a_total_falls(self) -> None:
        self.bill_again("2030-01-01", -1, 1)
        self.assert_broken("ledger.total_fell")

    def test_a_closed_day_gains_a_line(self) -> None:
        self.bill_again("2027-07-01", 0, 0)
        self.assert_broken("ledger.closed_day_changed")

    def test_a_day_is_closed_before_it_is_over(self) -> None:
        self.bill_again("2030-01-01", 1, 0)
        self.assert_broken("ledger.closed_too_soon")

    def test_right_clocks_name_another_day(self) -> None:
        first, *rest = self.scene.traffic.up
        self.scene.traffic.up = [replace(first, message=replace(first.message, day=20_500)), *rest]
        self.assert_broken("ledger.wrong_day")

    def test_bytes_are_never_billed(self) -> None:
        upload = wire.Message(wire.UPLOAD, 0, wire.NO_DAY)
        *others, last = self.scene.traffic.up
        self.scene.traffic.up = [*others, last, replace(last, size=10_000, message=upload)]
        self.assert_broken("ledger.incomplete")

    def test_an_unsure_bill(self) -> None:
        self.scene.bills = [replace(self.scene.bills[0], code=1), *self.scene.bills[1:]]
        self.assert_broken("ledger.no_settled_answer")
