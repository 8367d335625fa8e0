"""One fleet in several metros, and what the operator's commands do while a part of it is gone."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Any

from fleet import GENERATED, PATIENCE_S, SIDELINK, FleetTest, Member, free_port, until, watching


class MetrosTest(FleetTest):
    def found(self, columns: str, rows: list[str], cars: int) -> str:
        sites = self.folder.with_name("sites.csv")
        sites.write_text("\n".join([f"id,{columns}", *(f"{site},{row}" for site, row in enumerate(rows))]))
        said = self.sidelink("init", str(self.folder), f"--sites={sites}", f"--cars={cars}")
        self.direct = {car: f"127.0.0.1:{free_port()}" for car in (1, 2)}
        self.start_relays([()] * len(rows))
        return said

    def city(self) -> Any:
        return tomllib.loads((self.folder / "city.toml").read_text())

    def drive(self, keys: str = "site = 0") -> list[Member]:
        cars = [self.loopback_car(1, GENERATED, keys), self.loopback_car(2, watching(1), keys)]
        for car in cars:
            car.start()
        until("both are billed", lambda: self.billed("--car=1") and self.billed("--car=2"))
        return cars

    def ask(self, *words: str, expect: int = 1) -> tuple[dict[int, Any], str]:
        """The rows by car, and what was said beside them."""
        command = [str(SIDELINK), *words, "--format=json"]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=120)
        self.assertEqual(done.returncode, expect, done.stderr)
        rows = json.loads(done.stdout)["rows"] if done.stdout.startswith("{") else []
        return {row["car"]: row.get("bytes") for row in rows}, done.stderr

    def test_one_metro_of_ten_is_destroyed_with_its_disks_and_cars(self) -> None:
        metros = ["München"] * 4 + [f"Metro {number}" for number in range(9)]
        rows = [f"127.0.0.1:{free_port()},48,{11 + 8 * metros.index(metro)},{metro}" for metro in metros]
        self.assertIn("no neighbour", self.found("address,latitude,longitude,metro", rows, cars=2))
        self.assertEqual(sorted(self.city()["sites"][0]["neighbours"]), [1, 2, 3])
        cars = self.drive()
        before, _ = self.ask("ledger", expect=0)
        for member in cars + self.relays[:4]:
            member.stop(signal.SIGKILL)
            shutil.rmtree(self.folder / "data" / member.name)
        after, said = self.ask("ledger", expect=0)
        self.assertTrue(all(after[car] >= before[car] for car in (1, 2)), (before, after))
        self.assertIn("sites 0, 1, 2, 3 are down or cut off", said)

    def test_two_machines_behind_a_nat_and_a_keeper_elsewhere_survive_the_loss_of_one(self) -> None:
        ports = [free_port() for _ in range(3)]
        rows = [
            f"127.0.0.2:{ports[0]},localhost:{ports[0]},48,11,yes",
            f"127.0.0.3:{free_port()},localhost:{ports[1]},48,11.01,yes",  # nothing answers at the first
            f"127.0.0.4:{free_port()},localhost:{ports[2]},,,no",
        ]
        self.found("address,backhaul,latitude,longitude,serves_cars", rows, cars=2)
        self.assertEqual([site["neighbours"] for site in self.city()["sites"]], [[1], [0], []])
        self.relays[1].stop(signal.SIGKILL)
        self.drive("site = 2")
        self.assertEqual(self.relays[2].metric("attaches_total"), 0)

        file = self.folder / "city.toml"
        file.write_text(file.read_text().replace("127.0.0.1", "127.0.0.9"))  # as the name was before it moved
        self.sidelink("sign-city")
        self.assertEqual(self.city()["sites"][0]["backhaul"], f"127.0.0.1:{ports[0]}")
        self.relays[0].reload()

    def test_commands_do_the_rest_and_name_the_cars_of_shards_that_do_not_answer(self) -> None:
        self.found("address,latitude,longitude", [f"127.0.0.1:{free_port()},48,11" for _ in range(8)], cars=2)
        for car in self.drive():
            car.stop()
        whole, _ = self.ask("ledger", expect=0)
        down = [self.relays[site] for site in (0, 3, 5)]  # three homes of car 2, but not of car 1
        for relay in down:
            relay.stop(signal.SIGKILL)
        month = time.strftime("%Y-%m", time.gmtime())
        for command in ("ledger", "ledger --video", "expiring --days=3650", f"ledger close {month} --early"):
            rows, said = self.ask(*command.split())
            self.assertEqual(list(rows), [1], command)
            self.assertIn("and so car 2:", said)
        self.assertRegex(self.ask("ledger")[1], r"sites \d, \d, \d are down")
        self.assertEqual(list(self.folder.glob("archive/*")), [])
        self.assertIn("and so car 2:", self.ask("ledger", "close", "--older-than=1")[1])
        self.assertGreaterEqual(self.billed("--car=1"), whole[1])

        self.sidelink("ledger", "backup", "part.db", expect=1)
        self.assertEqual(self.billed("--backup=part.db", "--car=1"), self.billed("--car=1"))
        for only in ("--by=car", "--car=2"):
            self.assertIn("when the backup was made", self.ask("ledger", "--backup=part.db", only)[1])
        stated_format = int.from_bytes((self.folder / "part.db").read_bytes()[60:64], "big")
        self.assertGreater(stated_format, 5, "release 0.5.0 would take it for a whole backup")
        self.sidelink("ledger", "restore", "part.db", "--site=0", "--data=data/new", expect=1)

        for relay in down:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
        rows, _ = self.ask("ledger", "close", month, "--early", expect=0)
        self.assertEqual(self.ask("ledger", f"--backup=archive/{month}.db", expect=0)[0], rows)
        self.assertGreaterEqual(rows[2], whole[2])

    def test_a_relay_that_pauses_during_a_bill_is_given_up(self) -> None:
        self.found("address,latitude,longitude", [f"127.0.0.1:{free_port()},48,11" for _ in range(3)], cars=2)
        (self.folder / "link").mkdir()
        (self.folder / "link/city.toml").symlink_to("../city.toml")
        # The lock holds the bill between its two files of stamps, while its connections are open.
        folder = os.open(self.folder / "link", os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        with subprocess.Popen([SIDELINK, "ledger", "--city=link/city.toml"], cwd=self.folder) as bill:
            try:
                until("it waits", lambda: f"WRITE {bill.pid} " in Path("/proc/locks").read_text())
                self.relays[0].send(signal.SIGSTOP)
            finally:
                os.close(folder)
            self.assertEqual(bill.wait(PATIENCE_S), 0)  # half of what an answer may take
