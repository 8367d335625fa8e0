"""The manual's steps for a disaster, and the operator's slips, with a folder for each machine."""

import fcntl
import os
import shutil
import subprocess
import time
from pathlib import Path

from disaster_fleet import DisasterFleet, date
from fleet import SIDELINK, until


class DisasterTest(DisasterFleet):
    def test_a_restore_with_a_stale_city_file_leaves_out_no_shard(self) -> None:
        self.found(sites=7, cars=2)
        stale = self.machine("etc")
        self.sidelink("site", "retire", "0-5")
        self.sidelink("apply")
        retired = [self.running.pop(site) for site in range(6)]
        self.settle()
        for relay in retired:
            relay.stop()
        self.sidelink("ledger", "close", time.strftime("%Y-%m-%d", time.gmtime()), "--early")
        rows = self.sidelink("ledger", "backup", "all.db").split()[1]
        self.stop_relays(lose_disks=True)
        self.assertIn(f" {rows} rows", self.restore("all.db", 6, stale))

    def test_files_are_their_fleets_through_a_rotation_of_its_key_and_no_others(self) -> None:
        self.found(sites=1, cars=2)
        self.drive(0)
        self.sidelink("ledger", "backup", "all.db")
        billed = self.billed("--backup=all.db")
        for step in ("rotate", "fleet"), ("renew",), ("rotate", "fleet", "--finish"):
            self.sidelink(*step)
            self.sidelink("apply")
        self.stop_relays()
        self.restore("all.db", 0)
        self.start_relays_on(0)
        self.assertGreaterEqual(self.billed(), billed)
        self.stop_relays()

        first = self.folder.rename(self.folder.with_name("first"))
        self.found(sites=1, cars=2)
        self.stop_relays(lose_disks=True)
        self.assertIn("another fleet's", self.restore(str(first / "all.db"), 0, expect=2))
        shutil.copytree(first / "data/relay-0", data := self.folder / "data/relay-0")
        (data / "city-in-use.toml").unlink()
        self.assertIn("another fleet's ledger", self.sidelink("relay", "--config=relay-0.toml", expect=2))
        for name in "ledger.db", "ledger.db-wal":
            self.assertTrue((data / name).read_bytes() == (first / "data/relay-0" / name).read_bytes())

    def test_a_fleet_that_is_made_anew_takes_its_ledger_along(self) -> None:
        self.found(sites=1, cars=2)
        self.drive(0)
        self.sidelink("ledger", "backup", "all.db")
        billed = self.billed("--backup=all.db")
        self.stop_relays()
        first = self.folder.rename(self.folder.with_name("first"))
        self.found(sites=1, cars=2)
        self.stop_relays()
        self.restore(str(first / "all.db"), 0, "--of-this-fleet")
        self.running[0].start()
        self.settle()
        self.assertEqual(self.billed(), billed)

    def test_the_manuals_steps_restore_a_changed_fleet_for_every_machine(self) -> None:
        self.found(sites=4, cars=4)
        stale = self.machine("etc")
        self.sidelink("site", "retire", "3")
        self.sidelink("apply")
        retired = self.running.pop(3)
        self.settle()
        retired.stop()
        self.sidelink("revoke", "relay", "3")
        self.sidelink("enrol", "reader", "1")
        self.sidelink("apply")
        timer, office, desk = (self.machine(name) for name in ("timer", "office", "desk"))
        close = ("ledger", "close", "--older-than=1", "--archive=timer/archive", timer)
        self.stop_relays()
        self.start_relays_on(0)
        self.drive(0)
        for machine in office, desk:
            self.billed(machine)
        self.stop_relays()
        self.start_relays_on(2)
        self.sidelink("ledger", "backup", "all.db", timer)
        self.sidelink(*close)
        closed = self.billed(timer, f"--day={date(0)}")
        self.drive(0)

        self.stop_relays(lose_disks=True)
        for site, relay in self.running.items():
            for file in "all.db", *map(str, self.folder.glob("timer/archive/*.db")):
                self.restore(file, site, stale)
            relay.start()
        self.sidelink("recover", "--without=3", "--accept-loss")
        self.assertIn("ledger doubt --until", self.sidelink("status", office, expect=1))
        self.sidelink(*close, expect=1)
        for options in [timer], [office], [desk, "--identity=reader-1.key"]:
            self.sidelink("ledger", "doubt", f"--until={date(2)}", *options)
        for machine in timer, office, desk, self.machine("new"):
            self.assertEqual(self.billed(machine, f"--day={date(0)}"), closed)
            self.lower_bound(machine, f"--day={date(2)}")
            self.billed(machine, f"--day={date(3)}")
        self.sidelink(*close)
        self.assertIn("it lacks version", self.sidelink("status", expect=1))
        self.sidelink("apply")
        self.settle()
        self.sidelink("status", office)

    def test_a_loss_that_only_this_machine_has_seen_is_told_by_status_the_timer_and_a_backup(self) -> None:
        self.found(sites=1, cars=2)
        self.sidelink("ledger", "close", "--older-than=1")
        self.stop_relays(lose_disks=True)
        self.start_relays_on(0)
        self.assertIn("disks were lost", self.sidelink("status"))
        self.sidelink("ledger", "close", "--older-than=1", expect=1)
        (self.folder / "stamps-seen").write_text("damaged")
        self.sidelink("ledger", "backup", "all.db", expect=1)
        self.lower_bound("--backup=all.db", "--car=1")
        self.stop_relays()
        self.restore("all.db", 0, expect=1)

    def test_a_loss_that_one_cars_bill_shows_is_remembered_in_every_shard(self) -> None:
        self.found(sites=1, cars=2)
        timer, office = self.machine("timer"), self.machine("office")
        self.billed(office)
        self.stop_relays()
        shutil.copytree(self.folder / "data", self.folder / "snapshot")
        self.start_relays_on(0)
        self.billed(office, "--car=1")
        self.stop_relays(lose_disks=True)
        (self.folder / "snapshot").rename(self.folder / "data")
        self.start_relays_on(0)
        self.lower_bound(office, "--car=1")
        self.sidelink("ledger", "close", date(-3), "--archive=timer/archive", timer)
        self.stop_relays(lose_disks=True)
        self.restore(f"timer/archive/{date(-3)}.db", 0)
        self.start_relays_on(0)
        self.lower_bound(office, "--car=2", f"--day={date(-3)}")

    def test_a_loss_that_only_the_operator_knows_of_is_recorded(self) -> None:
        self.found(sites=1, cars=2)
        self.stop_relays()
        self.start_relays_on(1)
        self.sidelink("ledger", "close", date(0))
        self.stop_relays(lose_disks=True)
        self.restore(f"archive/{date(0)}.db", 0)
        self.start_relays_on(3)
        new = self.machine("new")
        self.sidelink("ledger", "close", date(1), new)
        for said in "on your word", "already has one":
            self.assertIn(said, self.sidelink("ledger", "doubt", f"--until={date(2)}", new))
        for day, code in enumerate((0, 1, 1, 0)):
            self.sidelink("ledger", f"--day={date(day)}", "--car=1", new, expect=code)

    def test_a_bill_ends_though_its_city_file_is_in_a_running_relays_folder(self) -> None:
        self.found(sites=1, cars=2)
        shutil.copy(self.folder / "city.toml", self.folder / "data/relay-0")
        self.billed("--city=data/relay-0/city.toml")
        self.assertFalse((self.folder / "data/relay-0/stamps-seen").exists())

    def test_a_day_that_some_shards_have_lost_is_neither_closed_again_nor_backed_up_as_whole(self) -> None:
        self.found(sites=6, cars=2)
        day = date(-3)
        self.sidelink("ledger", "close", day, "--archive=elsewhere")
        self.stop_relays()
        for site in range(5):
            shutil.rmtree(self.folder / f"data/relay-{site}")
        self.start_relays_on(0)
        new = self.machine("new")
        self.sidelink("ledger", "close", day, "--archive=again", new, expect=1)
        self.sidelink("ledger", "backup", "again/day.db", f"--day={day}", new, expect=1)
        self.assertEqual(list(self.folder.glob("again/*")), [])
        self.sidelink("ledger", "backup", "all.db", new, expect=1)
        self.assertNotIn("ledger close", self.sidelink("status", new, expect=1))

    def test_no_archive_is_written_if_the_disks_go_back_during_the_close(self) -> None:
        self.found(sites=1, cars=2)
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)  # which holds the close up once it has found its stamps in order
        with subprocess.Popen([SIDELINK, "ledger", "close", date(-3)], cwd=self.folder) as close:
            try:
                until("it waits", lambda: f" WRITE {close.pid} " in Path("/proc/locks").read_text())
                self.stop_relays(lose_disks=True)
                self.running[0].start()
                self.settle()
            finally:
                os.close(folder)
        self.assertEqual(close.returncode, 1)
        self.assertEqual(list(self.folder.glob("archive/*.db")), [])

    def test_commands_go_by_the_homes_while_those_are_retired_and_no_new_site_runs(self) -> None:
        self.found(sites=1, cars=2)
        self.sidelink("site", "set", self.list_sites(range(1, 40)))
        self.assertIn(0, [relay["site"] for relay in self.ask("status")[1]])
        self.assertIn("site 0 is running", self.sidelink("recover", "--without=0", expect=2))
        self.sidelink("ledger", "close", date(-3))
