"""The procedures of docs/ledger.md, in its own words, on two operators' machines and the timer's."""

import calendar
import csv
import io
import json
import re
import shlex
import shutil
import signal
import subprocess
import time
from pathlib import Path

from changing_fleet import ChangingFleet
from dates import shifted
from fleet import GENERATED, SIDELINK, free_port, until, watching

ROOT = Path(__file__).resolve().parents[2]
MANUAL = (ROOT / "docs/ledger.md").read_text()
FILES = "city.toml", "credentials.csv"


class LedgerProcedures(ChangingFleet):
    def run_on(self, machine: str, command: str, expect: int | None = 0) -> subprocess.CompletedProcess[str]:
        words = [*self.operator_prefix, str(SIDELINK), *shlex.split(command)[1:]]
        done = subprocess.run(words, cwd=self.folder / machine, capture_output=True, text=True, timeout=120)
        if expect is not None:
            self.assertEqual(done.returncode, expect, f"{command}\n{done.stdout}{done.stderr}")
        return done

    def follow(
        self, machine: str, command: str, ours: dict[str, str] | None = None, more: str = "", expect: int = 0
    ) -> str:
        """Runs a command of the manual, with our own names for some of its words."""
        self.assertIn(command, MANUAL)
        for theirs, own in (ours or {}).items():
            command = command.replace(theirs, own)
        return self.run_on(machine, f"{command} {more}", expect).stdout

    def run_timer(self, expect: int = 0) -> None:
        (unit,) = ROOT.glob("packaging/**/sidelink-close.service")
        (command,) = re.findall(r"(?m)^ExecStart=(.*)", unit.read_text().replace("\\\n", ""))
        self.run_on("timer", re.sub(r"/(etc|var/lib)/sidelink/", "", command), expect)

    def total(self, machine: str, options: str, expect: int = 0) -> int:
        bill = self.run_on(machine, f"sidelink ledger --format json {options}", expect).stdout
        return int(json.loads(bill)["total"]["bytes"])

    def copy_files(self, machine: str, *keys: str) -> None:
        (self.folder / machine).mkdir(exist_ok=True)
        for name in *FILES, *keys:
            shutil.copy(self.folder / name, self.folder / machine)

    def add_relay(self, site: int) -> None:
        """It has its own copy of the fleet's files, so only `apply` tells it of a change."""
        relay = self.running[site] = self.member("relay", site)
        self.copy_files(relay.name)
        relay.config.write_text(relay.config.read_text().replace('"city.toml"', f'"{relay.name}/city.toml"'))
        self.start(site)

    def start(self, *sites: int) -> None:
        for site in sites:
            self.running[site].program = [*self.operator_prefix, str(SIDELINK)]
            self.running[site].start()

    def cut_power(self) -> None:
        for relay in self.running.values():
            relay.send(signal.SIGKILL)
        for relay in self.running.values():
            relay.stop(signal.SIGKILL)

    def go_to_january(self, day: int) -> None:
        self.operator_prefix = shifted(calendar.timegm((2027, 1, day, 12, 0, 0)) - time.time())

    def await_status(self, machine: str) -> None:
        self.assertIn("`sidelink status` exits 0", MANUAL)
        until("status exits 0", lambda: self.run_on(machine, "sidelink status", None).returncode == 0)

    def drive(self, sender: int) -> None:
        self.direct = {car: f"127.0.0.1:{free_port()}" for car in (sender, sender + 1)}
        cars = [
            self.loopback_car(sender, GENERATED, "site = 0"),
            self.loopback_car(sender + 1, watching(sender), "site = 0"),
        ]
        for car in cars:
            car.program = [*self.operator_prefix, str(SIDELINK)]
            car.start()
        for car in cars:
            until("its bytes are saved", lambda: car.metric("cellular_bytes_total") > 1000)  # noqa: B023
        for car in cars:
            car.stop()

    def change_the_sites(self) -> None:
        add = "sidelink site add 3 --address 192.0.2.4:7400 --position 59.34,18.08"
        self.follow(".", add, {"192.0.2.4:7400": f"127.0.0.1:{free_port()}", "59.34,18.08": "0,0.03"})
        self.follow(".", "sidelink site retire 4 7-9", {" 7-9": ""})
        self.add_relay(3)
        self.follow(".", "sidelink apply")
        self.await_status(".")
        self.running.pop(4).stop()
        self.follow(".", "sidelink revoke relay 4 7-9", {" 7-9": ""})
        self.follow(".", "sidelink apply")

    def read_and_reconcile(self) -> None:
        self.follow("office", "sidelink ledger --month 2027-01 --by car --price-per-gb 2.5")
        usage = ["sim,day,bytes"]
        for car in 1, 2:
            bill = self.follow(".", "sidelink ledger --car 17 --by day,site --format csv", {"17": str(car)})
            usage += [f"890{car},{row['day']},{row['bytes']}" for row in csv.DictReader(io.StringIO(bill))]
        (self.folder / "office/sims.csv").write_text("car,sim\n1,8901\n2,8902\n")
        check = "sidelink ledger reconcile usage.csv --sims sims.csv --month 2027-01 --date-column day"
        for overcharge in 0, 1:
            rows = [*usage, f"8901,2027-01-03,{overcharge * 5_000_000}", ""]
            (self.folder / "office/usage.csv").write_text("\n".join(rows))
            said = self.follow("office", check, expect=overcharge)
            self.assertEqual("carrier bills more" in said, bool(overcharge))

    def lose_every_disk_and_restore(self) -> None:
        restore = (
            "sidelink ledger restore all-2027-01-05.db --site 0 --city /etc/sidelink/city.toml"
            " --data /var/lib/sidelink/relay"
        )
        self.cut_power()
        shutil.rmtree(self.folder / "data")
        for site, relay in self.running.items():
            self.copy_files(relay.name)
            ours = {"--site 0": f"--site {site}", "/etc/sidelink": relay.name}
            self.follow(".", restore, ours | {"/var/lib/sidelink/relay": f"data/{relay.name}"})
            self.start(site)
        self.follow(".", "sidelink recover --without SITE --accept-loss", {"SITE": "4"})
        self.follow(".", "sidelink apply")
        self.assertIn("ledger doubt --until", self.follow("office", "sidelink status", expect=1))
        self.run_timer(expect=1)
        for machine in "timer", "office", ".":
            self.follow(machine, "sidelink ledger doubt --until 2027-01-05")

    def test_each_procedure_in_turn(self) -> None:
        self.ports = {}
        self.running = {}
        sites = 0, 1, 2, 4, 5
        self.go_to_january(3)
        self.sidelink("init", str(self.folder), "--cars", "4", "--sites", self.list_sites(sites))
        self.sidelink("enrol", "operator", "2")
        self.copy_files("timer", "operator-1.key")
        self.copy_files("office")
        (self.folder / "operator-2.key").rename(self.folder / "office/operator-1.key")
        for site in sites:
            self.add_relay(site)
        self.await_status(".")
        self.drive(1)
        self.total("office", "")

        self.cut_power()
        self.go_to_january(5)
        self.start(0, 1, 2, 5)
        self.follow(".", "sidelink recover --without 4", more="--none-put-back")
        self.start(4)
        self.await_status(".")
        self.change_the_sites()
        self.copy_files("timer")
        self.copy_files("office")

        self.run_timer()
        closed = self.total("timer", "--day 2027-01-03")
        self.assertGreater(closed, 2000)
        self.follow("office", "sidelink ledger close 2027-01-05", {"01-05": "01-04"})
        self.read_and_reconcile()
        self.follow(".", "sidelink ledger backup all-2027-01-05.db")
        self.follow(".", "sidelink ledger --backup all-2027-01-05.db --by car")
        self.assertEqual(self.total(".", "--backup all-2027-01-05.db --day 2027-01-03"), closed)

        self.drive(3)
        self.lose_every_disk_and_restore()
        for machine in "timer", "office", ".":
            self.assertEqual(self.total(machine, "--from 2027-01-03 --to 2027-01-04"), closed)
            self.total(machine, "--day 2027-01-05", expect=1)
            self.total(machine, "--day 2027-01-06")
        self.run_timer()
        self.await_status("office")
