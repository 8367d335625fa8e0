"""Doctors the ledger's answers, to show that each check of them can fail."""

from copy import copy
from dataclasses import replace

from . import answers, days, ledger
from .doctoring import Doctored
from .plan import Trouble
from .queries import CLOSE, IN_FULL
from .record import Answer, Row


class Ledger(Doctored):
    check = ledger.check

    def setUp(self) -> None:
        super().setUp()
        self.last = [answer for answer in self.drive.answers if answer.code == 0][-1]

    def test_one_acknowledged_byte_lost(self) -> None:
        _, car, entry = ledger.acknowledgements(self.drive)[-1]
        rows = [row for row in self.last.rows if row[:3] != (car, entry.stream, entry.site)]
        rows.append(Row(car, entry.stream, entry.site, "", entry.up - 1, entry.down, 0))
        self.drive.answers = [replace(self.last, rows=rows)]
        self.assert_broken("ledger.acknowledged_entry_lost")

    def test_a_partial_answer_is_judged_for_the_cars_that_it_does_not_lack(self) -> None:
        lacking, other = self.drive.convoy.cars[:2]
        rest = [row for row in self.last.rows if row.car != lacking]
        complaint = f"this leaves out 1 of the 256 shards, and so car {lacking}: dead"
        partial = replace(self.last, code=1, complaint=complaint, rows=rest)
        self.drive.answers = [*self.drive.answers, partial]
        self.assertNotIn("ledger.acknowledged_entry_lost", self.judged().violations)
        partial.rows = rest * 2
        self.assert_broken("ledger.double_counted")
        partial.rows = [row for row in rest if row.car != other]
        self.assert_broken("ledger.acknowledged_entry_lost")

    def test_a_line_twice(self) -> None:
        self.drive.answers = [replace(self.last, rows=self.last.rows + self.last.rows[:1])]
        self.assert_broken("ledger.double_counted")

    def test_one_byte_down_that_was_never_sent(self) -> None:
        rows = [row._replace(down=row.down + 1) for row in self.last.rows]
        self.drive.answers = [replace(self.last, rows=rows)]
        self.assert_broken("ledger.double_counted")

    def test_a_line_under_two_days(self) -> None:
        again = self.last.rows[0]._replace(day="2001-01-01")
        self.drive.answers = [replace(self.last, rows=[*self.last.rows, again])]
        self.assert_broken("ledger.double_counted")

    def test_incomplete(self) -> None:
        total = sum(sent.size for sent in self.drive.up + self.drive.down)
        self.drive.up = self.drive.up + [replace(self.drive.up[0], size=int(total * 0.006))]
        self.assert_broken("ledger.incomplete")

    def test_no_answer_after_every_relay_was_killed(self) -> None:
        self.drive.answers = [one for one in self.drive.answers if one.asked < self.record.plan.blackout]
        self.assert_broken("ledger.no_settled_answer")

    def test_undelivered_downlinks_left_off_the_bill(self) -> None:
        arrived = {seen.mark for seen in self.drive.delivered}
        self.drive.down = self.drive.down + [sent for sent in self.drive.down if sent.mark not in arrived] * 2
        self.assert_broken("ledger.undelivered_not_billed")


class Days(Doctored):
    """One uplink of 1,000 bytes names 2 January 1970."""

    check = days.check

    def setUp(self) -> None:
        super().setUp()
        sent = self.drive.up[100]
        self.sent = replace(sent, size=1000, message=replace(sent.message, day=1))
        self.drive.up = [self.sent]

    def broken(self, day: str, size: int) -> list[str]:
        row = Row(self.sent.car, self.sent.message.stream, self.sent.site, day, size, 0, 0)
        self.record.answers = {self.drive.machine: [Answer(IN_FULL, 1000, 1001, 0, [row], "")]}
        return list(self.judged().violations)

    def two_wrong_dates(self, site: int, at: float) -> None:
        self.record.plan = copy(self.record.plan)
        self.record.plan.two_wrong_dates = [Trouble("relay", site, 0, 1000),
                                            Trouble("car", self.sent.car, at, 1000)]

    def test_one_wrong_clock_may_misdate_nothing(self) -> None:
        self.assertEqual(self.broken("1970-01-02", 1), ["ledger.wrong_day"])

    def test_two_may_misdate_only_the_bytes_that_name_that_day(self) -> None:
        self.two_wrong_dates(self.sent.site, 0)
        self.assertEqual(self.broken("1970-01-02", 1000), [])
        self.assertEqual(self.broken("1970-01-02", 1001), ["ledger.wrong_day"])
        self.assertEqual(self.broken("1970-01-03", 1), ["ledger.wrong_day"])

    def test_two_excuse_nothing_earlier_or_in_a_convoy_that_was_elsewhere(self) -> None:
        self.two_wrong_dates(self.sent.site, self.sent.at + 0.001)
        self.assertEqual(self.broken("1970-01-02", 1), ["ledger.wrong_day"])
        self.two_wrong_dates(len(self.record.sites), 0)
        self.assertEqual(self.broken("1970-01-02", 1), ["ledger.wrong_day"])


class Answers(Doctored):
    """Each test asks once more, after the run."""

    check = answers.check

    def setUp(self) -> None:
        super().setUp()
        self.record.answers = {name: list(found) for name, found in self.record.answers.items()}
        self.answers = self.record.answers[self.drive.machine]

    def again(self, question: str) -> Answer:
        last = [one for one in self.answers if one.code == 0 and one.question == question][-1]
        self.answers.append(replace(last, asked=1000, answered=1001, rows=list(last.rows)))
        return self.answers[-1]

    def test_one_byte_moves_between_two_lines(self) -> None:
        rows = self.again(IN_FULL).rows
        rows[0], rows[-1] = rows[0]._replace(up=rows[0].up - 1), rows[-1]._replace(up=rows[-1].up + 1)
        self.assert_broken("ledger.total_fell")

    def test_a_summary_is_below_a_full_answer(self) -> None:
        summary = self.again(IN_FULL)
        up, down = sum(row.up for row in summary.rows), sum(row.down for row in summary.rows)
        summary.question, summary.rows = "month", [Row(-1, -1, -1, "", up, down, 0)]
        self.assertEqual(list(self.judged().violations), [])
        summary.rows = [Row(-1, -1, -1, "", up, down - 1, 0)]
        self.assert_broken("ledger.total_fell")

    def test_a_closed_day_grows(self) -> None:
        rows = self.again(IN_FULL).rows
        rows[0] = rows[0]._replace(up=rows[0].up + 1)
        self.assertEqual(list(self.judged().violations), ["ledger.closed_day_changed"])

    def test_a_day_that_never_closed(self) -> None:
        self.answers[:] = [one for one in self.answers if one.question != CLOSE]
        self.assert_broken("ledger.not_closed")

    def test_a_partial_answer_has_a_car_that_it_lacks_or_is_low_for_another(self) -> None:
        answer = self.again(IN_FULL)
        whole, lacking = answer.rows, answer.rows[0].car
        answer.code, answer.complaint = 1, f"this leaves out 1 of the 256 shards, and so car {lacking}: dead"
        answer.rows = rest = [row for row in whole if row.car != lacking]
        self.assertEqual(list(self.judged().violations), [])
        for rows in whole, [*rest[:-1], rest[-1]._replace(up=rest[-1].up - 1)]:
            answer.rows = rows
            self.assert_broken("ledger.unsure_without_saying_so")

    def test_figures_from_an_unsure_query(self) -> None:
        self.again(IN_FULL).code = 1
        self.assert_broken("ledger.unsure_without_saying_so")
