"""Wrong clocks, and files of release 0.2.0, on real relays and cars."""

import csv
import datetime
import json
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from dates import DAY_S, shifted
from fleet import GENERATED, SIDELINK, FleetTest, Member, until, watching

RELEASED_FILES = Path(__file__).parent.parent / "ledger" / "version-2"


class DatesTest(FleetTest):
    def bill(self, by: str) -> list[dict[str, str]]:
        return list(csv.DictReader(self.sidelink("ledger", "--by", by, "--format", "csv").splitlines()))

    def convoy(self, sender_ahead_s: float, receiver_ahead_s: float) -> list[Member]:
        cars = [self.loopback_car(1, GENERATED, "site = 0"), self.loopback_car(2, watching(1), "site = 0")]
        for car, ahead_s in zip(cars, (sender_ahead_s, receiver_ahead_s)):
            car.prefix = shifted(ahead_s)
            car.start().prefix = []
        return cars

    def found_city_at_noon(self, day: datetime.date) -> float:
        """Gives how far ahead of this machine's clock that is."""
        ahead_s = datetime.datetime.combine(day, datetime.time(12), datetime.UTC).timestamp() - time.time()
        self.operator_prefix = shifted(ahead_s)
        self.found_city(cars=2)
        return ahead_s

    def test_a_clock_that_the_timer_shares_with_one_relay_closes_no_day_early(self) -> None:
        noon = self.found_city_at_noon(datetime.date(2027, 3, 10))
        self.start_relays([shifted(noon + 20 * DAY_S), shifted(noon), shifted(noon)])
        self.sidelink("ledger", "close", "2027-03-09")
        self.operator_prefix = shifted(noon + 20 * DAY_S)
        for down, expect in ((2, 0), (1, 1)):
            self.relays[down].stop()
            self.sidelink("ledger", "close", "--older-than", "1", expect=expect)
            self.assertEqual(sorted(file.name for file in (self.folder / "archive").iterdir()),
                             ["2027-03-01-to-2027-03-08.db", "2027-03-09.db"])

    def test_one_wrong_clock_is_reported_and_moves_no_bytes(self) -> None:
        noon = self.found_city_at_noon(datetime.date(2027, 3, 10))
        wrong = noon - 11 * DAY_S
        self.start_relays([shifted(noon)] * 3)
        cars = self.convoy(wrong, noon)
        until("the car knows", lambda: cars[0].metric("clock_wrong"))
        until("its relay knows", lambda: self.relays[0].metric("car_clocks_wrong_total"))
        self.assertEqual([cars[1].metric("clock_wrong"), self.relays[0].metric("clock_wrong")], [0, 0])
        for member in (*cars, self.relays[0]):
            member.stop()

        self.relays[0].prefix = shifted(wrong)
        until("the relay is ready", self.relays[0].start().ready)
        before = self.billed()
        cars = self.convoy(noon, noon)
        until("the relay knows", lambda: self.relays[0].metric("clock_wrong"))
        until("more is billed", lambda: self.billed() > before)
        self.assertEqual([row["day"] for row in self.bill("day")], ["2027-03-10"])

    def test_a_close_warns_of_bytes_that_two_wrong_clocks_dated_ahead(self) -> None:
        noon = self.found_city_at_noon(datetime.date(2027, 3, 10))
        self.start_relays([shifted(noon)] * 3)
        self.convoy(noon + 30 * DAY_S, noon + 30 * DAY_S)
        until("they are billed", self.billed)
        close = [*self.operator_prefix, str(SIDELINK), "ledger", "close", "--older-than", "1"]
        said = subprocess.run(close, cwd=self.folder, capture_output=True, text=True, check=True).stderr
        self.assertIn("`sidelink ledger --from 2027-04-09`", said)

    def test_cars_refill_a_restored_ledger_a_day_later_and_add_nothing_to_a_closed_day(self) -> None:
        noon = self.found_city_at_noon(datetime.date(2027, 3, 10))
        data = self.folder / "data"

        def first_day() -> int:
            """Whether or not the bill is sure."""
            words = [*self.operator_prefix, str(SIDELINK), "ledger", "--to", "2027-03-10", "--format", "csv"]
            text = subprocess.run(words, cwd=self.folder, capture_output=True, text=True, check=False).stdout
            return sum(int(row["bytes"]) for row in csv.DictReader(text.splitlines()))

        def drive(days: int, done: Callable[[], object]) -> None:
            cars = self.convoy(noon + days * DAY_S, noon + days * DAY_S)
            until("the drive has done its work", done)
            for car in reversed(cars):
                car.stop()

        def shown() -> float:
            return sum(relay.metric("frames_shown_total") for relay in self.relays)

        def reported(frames: int) -> Callable[[], bool]:
            goal = shown() + frames
            return lambda: shown() > goal

        self.start_relays([shifted(noon)] * 3)
        self.sidelink("ledger", "backup", "all.db")
        drive(0, reported(30))
        billed = sum(relay.metric("cellular_bytes_total") for relay in self.relays)
        until("the replies to the cars' last reports are billed too", lambda: first_day() == billed)
        self.assertGreater(billed, 0)
        kept = {path: path.read_bytes() for path in (*data.glob("*/spares"), *data.glob("*/state"))}
        self.operator_prefix = shifted(noon + 2 * DAY_S)
        for relay in self.relays:
            relay.stop()
            relay.prefix = self.operator_prefix
            until("the relay is ready", relay.start().ready)
        self.sidelink("ledger", "close", "2027-03-10")
        drive(2, reported(60))
        self.assertEqual(first_day(), billed)
        self.assertEqual({row["adjustment_bytes"] for row in self.bill("day")}, {"0"})

        # Now as if every disk had been lost before that close and that drive.
        shutil.rmtree(self.folder / "archive")
        for path, content in kept.items():
            path.write_bytes(content)
        for site, relay in enumerate(self.relays):
            relay.stop()
            shutil.rmtree(data / f"relay-{site}")
            self.sidelink("ledger", "restore", "all.db", "--site", str(site), "--data", f"data/relay-{site}")
        for relay in self.relays:
            relay.start()
        self.assertEqual(first_day(), 0)
        drive(2, lambda: first_day() == billed)

    def start_released_city(self, car_state: str) -> list[Member]:
        noon = self.found_city_at_noon(datetime.date(2027, 1, 20))
        for site in range(3):
            shutil.copytree(RELEASED_FILES / "killed-relay", self.folder / "data" / f"relay-{site}")
        shutil.copytree(RELEASED_FILES / car_state, self.folder / "data" / "car-1")
        self.start_relays([shifted(noon)] * 3)
        self.assertEqual(self.older_bytes(), self.released_bytes())
        return self.convoy(noon, noon)

    def released_bytes(self) -> int:
        rows = csv.DictReader((RELEASED_FILES / "bill.csv").read_text().splitlines())
        return sum(int(row["bytes"]) for row in rows)

    def older_bytes(self) -> int:
        return self.billed("--to", "2027-01-19")

    def test_a_released_cars_backlog_is_billed(self) -> None:
        self.start_released_city("car-with-a-backlog")
        until("it is billed", lambda: self.older_bytes() == self.released_bytes() + 8734 + 6480)
        self.sidelink("ledger", "close", "--older-than", "0")
        self.assertEqual(self.older_bytes(), self.released_bytes() + 8734 + 6480)

    def warning_for(self, car: int) -> str:
        words = [str(SIDELINK), "ledger", f"--car={car}", "--format=json"]
        words = [*self.operator_prefix, *words]
        done = subprocess.run(words, cwd=self.folder, capture_output=True, timeout=120)
        warning = str(json.loads(done.stdout).get("warning", ""))
        self.assertEqual(done.returncode, 1 if warning else 0)
        return warning

    def test_entries_whose_legs_the_release_dropped_wait_openly_for_their_archive(self) -> None:
        self.start_released_city("car-with-a-repeat")
        until("the bill says so", lambda: "the archive 2027-01-05.db" in self.warning_for(1))
        self.assertEqual(self.warning_for(2), "")
        bill = json.loads(self.sidelink("ledger", "--to=2027-01-19", "--format=json", expect=1))
        self.assertEqual(bill["total"]["bytes"], self.released_bytes())
        self.relays[1].stop()
        alerting = self.relays[1].start()
        alert = 'sidelink_relay_ledger_archive_wanted{day="2027-01-05"} 1'
        until("it is ready", alerting.ready)
        until("it alerts", lambda: alert in alerting.call("GET", "/metrics")[1])
        self.assertIn("car 1 may be short", alerting.log.read_text())
        for site, relay in enumerate(self.relays):
            relay.stop()
            self.sidelink("ledger", "restore", str(RELEASED_FILES / "archive.db"), f"--site={site}",
                          f"--data=data/relay-{site}")
            until("it is ready", relay.start().ready)
        self.assertEqual(self.warning_for(1), "")
        self.assertEqual(self.older_bytes(), self.released_bytes())
