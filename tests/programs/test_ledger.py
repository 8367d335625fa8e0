"""The procedures of docs/ledger.md, on real relays."""

import json
import shutil
import signal
import subprocess

from fleet import GENERATED, SIDELINK, FleetTest, Member, free_port, until, watching


class LedgerTest(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=4)
        self.start_relays()

    def start_cars(self) -> list[Member]:
        cars = [self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()]
        until("both cars are billed", lambda: self.billed("--car", "1") and self.billed("--car", "2"))
        return cars

    def restart_all(self) -> None:
        for relay in self.relays:
            self.assertEqual(relay.stop(), 0)
        self.start_again()

    def start_again(self) -> None:
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    def settled_bill(self) -> str:
        for car in self.start_cars():
            car.stop()
        self.restart_all()
        return self.bill()

    def bill(self, *more: str) -> str:
        return self.sidelink("ledger", "--by", "car,stream,site,day", "--format", "csv", *more)

    def reload_and_settle(self) -> None:
        for relay in self.relays:
            relay.send(signal.SIGHUP)
        status = [str(SIDELINK), "status"]
        until("all is ready", lambda: subprocess.call(status, cwd=self.folder) == 0)

    def test_replacing_every_site_under_load_loses_nothing(self) -> None:
        history = self.settled_bill()
        # Other cars: the first two would report what they still hold, and so change their history.
        self.loopback_car(3, GENERATED).start()
        self.loopback_car(4, watching(3)).start()
        until("they are billed", lambda: self.billed("--car", "3") and self.billed("--car", "4"))
        for old in range(3):
            new = 3 + old
            where = ["--address", f"127.0.0.1:{free_port()}", "--position", "0,0"]
            self.sidelink("site", "add", str(new), *where, "--neighbours", f"{new - 1},{new - 2}")
            self.relays.append(self.member("relay", new).start())
            self.reload_and_settle()
            self.assertEqual(self.relays.pop(0).stop(), 0)
            shutil.rmtree(self.folder / "data" / f"relay-{old}")
            self.sidelink("site", "retire", str(old))
            self.reload_and_settle()
        self.assertLessEqual(set(history.splitlines()), set(self.bill().splitlines()))

    def test_two_of_three_sites_are_retired_at_once(self) -> None:
        bill = self.settled_bill()
        self.sidelink("site", "retire", "1-2")
        self.reload_and_settle()
        for relay in self.relays[1:]:
            relay.stop()
        self.sidelink("revoke", "relay", "1-2")
        self.assertEqual((self.folder / "city.toml").read_text().count("# retired: [[sites]]"), 2)
        self.assertEqual(self.bill(), bill)

    def test_a_damaged_file_is_rebuilt_and_a_backup_outlives_every_disk(self) -> None:
        bill = self.settled_bill()
        self.sidelink("ledger", "backup", "backup.db")
        self.assertEqual(self.bill("--backup", "backup.db"), bill)

        data = self.folder / "data"
        self.relays[0].stop()
        own = self.sidelink("ledger", "--backup", "data/relay-0/ledger.db", "--format", "json", expect=1)
        self.assertIn("one relay's own file", own)
        (data / "relay-0" / "ledger.db").write_bytes(b"rubbish" * 1000)
        until("it is rebuilt", self.relays[0].start().ready)
        self.assertTrue((data / "relay-0" / "damaged-1.db").exists())
        self.relays[1].stop()
        self.assertEqual(self.bill(), bill)
        self.relays[2].stop()
        self.assertEqual(self.sidelink("ledger", expect=1), "")

        self.relays[0].stop()
        shutil.rmtree(data)
        for site in range(3):
            self.sidelink("ledger", "restore", "backup.db", f"--site={site}", f"--data=data/relay-{site}")
        self.start_again()
        self.assertIn("lack the stamps", self.sidelink("ledger", "--format=json", expect=1))
        (self.folder / "stamps-seen").unlink()  # no car has driven since the backup
        self.assertEqual(self.bill(), bill)

    def test_reconcile_lists_the_sim_that_differs(self) -> None:
        self.settled_bill()
        rows = json.loads(self.sidelink("ledger", "--format", "json"))["rows"]
        used = {row["car"]: row["bytes"] for row in rows}
        (self.folder / "sims.csv").write_text("car,sim\n1,one\n2,two\n")
        for extra, code in ((1000, 0), (5000, 1)):
            (self.folder / "usage.csv").write_text(f"sim,bytes\none,{used[1]}\ntwo,{used[2] + extra}\n")
            listed = self.sidelink("ledger", "reconcile", "usage.csv", "--sims", "sims.csv", expect=code)
            self.assertEqual(["two" in listed, "one" in listed], [code == 1, False])
        (self.folder / "part-1.csv").write_text(f"sim,bytes\none,{used[1]}\ntwo,{used[2] - 3000}\n")
        (self.folder / "part-2.csv").write_text("sim,bytes\ntwo,3000\n" + "two,0\n" * 700)
        for given, code in (("12", 0), ("1", 1), ("121", 2)):
            names = [f"part-{part}.csv" for part in given]
            self.sidelink("ledger", "reconcile", *names, "--sims", "sims.csv", expect=code)
        # Only an amount under 1,000 can be read in two ways.
        sims = {1: "one", 2: "two"}
        parts = [(sims[car], min(999, left)) for car in sims for left in range(used[car], 0, -999)]
        lines = "".join(f"{sim};{amount},000\n" for sim, amount in parts)
        (self.folder / "usage.csv").write_text("sim;bytes\n" + lines)
        for mark, code in (("comma", 0), ("point", 1), ("dot", 2)):
            files = ("usage.csv", "--sims", "sims.csv")
            self.sidelink("ledger", "reconcile", *files, "--decimal-mark", mark, expect=code)
        self.assertIn("operator is needed", self.sidelink("ledger", "--identity", "car-1.key", expect=2))
