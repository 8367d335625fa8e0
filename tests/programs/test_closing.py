"""`sidelink ledger close`, and a relay without room, on real relays."""

import calendar
import csv
import datetime
import json
import re
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

from fleet import GENERATED, SIDELINK, FleetTest, until, watching

RELEASED_FILES = Path(__file__).parent.parent / "ledger" / "version-1"


def column_sum(text: str, column: str) -> int:
    return sum(int(row[column]) for row in csv.DictReader(text.splitlines()))


class ClosingTest(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)

    def bill(self, *more: str) -> str:
        return self.sidelink("ledger", "--format", "csv", *more)

    def steady_bill(self) -> str | None:
        bill = self.bill()
        time.sleep(1)
        return bill if self.bill() == bill else None

    def restart_relays(self, between: list[list[str]]) -> None:
        for relay in self.relays:
            relay.stop(signal.SIGKILL)
        for words in between:
            self.sidelink(*words)
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    def restores(self, *files: str) -> list[list[str]]:
        return [
            ["ledger", "restore", file, f"--site={site}", f"--data=data/relay-{site}"]
            for file in files
            for site in range(3)
        ]

    def assert_reconciles_only_its_day(self, day: str) -> None:
        archive = ("--backup", f"archive/{day}.db")
        rows = json.loads(self.sidelink("ledger", *archive, "--format", "json"))["rows"]
        (self.folder / "sims.csv").write_text("car,sim\n1,sim1\n2,sim2\n")
        (self.folder / "usage.csv").write_text("sim,day,bytes\nsim1,2020-01-01,9000000\n" + "".join(
            f"sim{row['car']},{day},{row['bytes']}\n" for row in rows))
        self.sidelink("ledger", "reconcile", "usage.csv", "--sims", "sims.csv", "--date-column", "day",
                      *archive)

    def test_a_close_under_load_is_killed_raced_repeated_and_restored(self) -> None:
        self.start_relays()
        today = datetime.datetime.now(datetime.UTC).date()
        cars = [self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()]
        until("both cars are billed", lambda: self.billed("--car", "1") and self.billed("--car", "2"))
        self.sidelink("ledger", "backup", "before.db")
        self.assertIn("has not begun", self.sidelink("ledger", "close", "2099-01", "--early", expect=2))

        close = [str(SIDELINK), "ledger", "close", str(today), "--early", "--format", "csv"]
        with subprocess.Popen(close, cwd=self.folder) as killed:
            time.sleep(0.2)
            killed.kill()
        racers = [
            subprocess.Popen(close, cwd=self.folder, stdout=subprocess.PIPE, text=True) for _ in range(2)
        ]
        statement, other = (racer.communicate(timeout=120)[0] for racer in racers)
        self.assertEqual([racer.returncode for racer in racers], [0, 0])
        self.assertEqual(statement, other)
        self.assertGreater(column_sum(statement, "bytes"), 0)
        self.assertEqual(column_sum(statement, "open_bytes"), 0)
        self.assertEqual(self.bill("--backup", f"archive/{today}.db"), statement)
        self.assert_reconciles_only_its_day(str(today))

        until("later bytes are adjustments", lambda: column_sum(self.bill(), "adjustment_bytes"))
        for car in cars:
            car.stop()
        self.restart_relays([])
        whole = until("the relays have saved what only their own disks had", self.steady_bill)
        self.restart_relays(self.restores("before.db", f"archive/{today}.db"))
        self.assertEqual(self.bill(), whole)
        self.assertEqual(self.sidelink(*close[1:]), statement)

        self.relays[0].stop()
        shutil.rmtree(self.folder / "data" / "relay-0")
        until("it has caught up", self.relays[0].start().ready)
        self.relays[1].stop()
        self.assertEqual(self.bill("--day", str(today)), statement)

    def test_a_released_ledger_is_migrated_and_closed_by_its_month(self) -> None:
        shutil.copytree(RELEASED_FILES / "killed-relay", self.folder / "data" / "relay-0")
        self.start_relays()
        released = (RELEASED_FILES / "bill.csv").read_text()
        month = next(csv.DictReader(released.splitlines()))["day"][:7]
        statement = self.sidelink("ledger", "close", month, "--early", "--format", "csv")
        for column in ("up_bytes", "counted_by_cars", "counted_by_relays"):
            self.assertEqual(column_sum(statement, column), column_sum(released, column))
        self.assertGreater(column_sum(statement, "unbilled_bytes"), 0)
        streams = self.bill("--backup", f"archive/{month}.db", "--by", "car,stream,site,day")
        self.assertEqual(len(streams.splitlines()), len(released.splitlines()))
        self.assertEqual(self.sidelink("ledger", "close", "--older-than", "0"), "")

    def test_a_months_archive_has_the_streams_of_a_day_that_was_archived_before(self) -> None:
        shutil.copytree(RELEASED_FILES / "killed-relay", self.folder / "data" / "relay-0")
        self.start_relays()
        day = next(csv.DictReader((RELEASED_FILES / "bill.csv").read_text().splitlines()))["day"]
        streams = ("--by", "car,stream,site", "--day", day)
        for period in (day, day[:7]):
            self.sidelink("ledger", "close", period, "--early")
            self.assertEqual(self.bill("--backup", f"archive/{period}.db", *streams), self.bill(*streams))

    def test_a_day_that_has_not_begun_can_be_finished_after_its_months_early_close_failed(self) -> None:
        self.start_relays()
        today = datetime.datetime.now(datetime.UTC).date()
        last = today.replace(day=calendar.monthrange(today.year, today.month)[1])
        in_the_way = self.folder / "archive" / f"{today:%Y-%m}.db"
        in_the_way.mkdir(parents=True)
        self.sidelink("ledger", "close", f"{today:%Y-%m}", "--early", expect=1)
        self.sidelink("ledger", "close", str(last))
        self.assertTrue((self.folder / "archive" / f"{last}.db").exists())

    def test_status_counts_every_car_or_says_at_least_after_a_disk_is_replaced(self) -> None:
        self.start_relays()
        cars = [self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()]

        def cars_seen() -> str:
            words = [str(SIDELINK), "status"]
            status = subprocess.run(words, cwd=self.folder, capture_output=True, text=True)
            return "".join(re.findall(r"Cars seen with version .*: (.*)", status.stdout))

        until("both cars are counted", lambda: cars_seen() == "2")
        for car in cars:
            car.stop()
        for site, relay in enumerate(self.relays):
            relay.stop()
            shutil.rmtree(self.folder / f"data/relay-{site}")
            until("it has caught up", relay.start().ready)
            seen = until("the count is given as whole", lambda: re.fullmatch(r"\d+", cars_seen()))
            self.assertEqual(seen[0], "2")

    def test_relays_start_and_serve_without_room_on_their_disks(self) -> None:
        self.start_relays()
        for relay in self.relays:
            self.assertEqual(relay.stop(), 0)
            relay.prefix = ["prlimit", "--fsize=0:unlimited", "env", "--ignore-signal=XFSZ"]
            relay.start().prefix = []
        sender = self.loopback_car(1, GENERATED).start()
        self.loopback_car(2, watching(1)).start()
        until("both cars are served", lambda: sum(relay.metric("cars") for relay in self.relays) >= 2)
        self.assertEqual(self.sidelink("ledger", expect=1), "")
        until("status says what to do", lambda: "Free space there" in self.sidelink("status", expect=1))
        for relay in self.relays:
            assert relay.process
            resource.prlimit(relay.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
        until("the cars are billed", self.billed)
        self.assertEqual(sender.stop(), 0)
