"""Real relays whose machines go back to snapshots."""

import os
import shutil
import signal
import subprocess

from changing_fleet import ChangingFleet
from fleet import SIDELINK, until


class SnapshotTest(ChangingFleet):
    def take_snapshot(self) -> None:
        for relay in self.running.values():
            relay.send(signal.SIGSTOP)
        shutil.copytree(self.folder / "data", self.folder / "snapshot")
        shutil.copy(self.folder / "city.toml", self.folder / "old-city.toml")
        for relay in self.running.values():
            relay.send(signal.SIGCONT)

    def put_back(self, *sites: int) -> None:
        relays = {site: self.running[site] for site in sites}
        for site, relay in relays.items():
            self.destroy(site)
            shutil.copytree(self.folder / "snapshot" / relay.name, self.folder / "data" / relay.name)
            relay.config.write_text(relay.config.read_text().replace('"city.toml"', '"old-city.toml"'))
        self.running |= {site: relay.start() for site, relay in relays.items()}

    def why_unsure(self) -> str:
        done = subprocess.run([SIDELINK, "ledger"], cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(done.returncode, 1, done.stdout)
        return done.stderr

    def test_a_pilot_that_goes_back_to_before_its_growth_rejoins_the_fleet(self) -> None:
        self.found(sites=1, cars=2)
        self.take_snapshot()
        self.change_to(range(3))
        self.settle()
        until("a bill has left its stamps", lambda: self.bills() is not None)
        self.put_back(0)
        until("it has copied those", lambda: self.running[0].metric("ledger_rows_copied_total"))
        self.drive_at(0)
        self.expect_exact_bills()

    def test_a_relay_with_an_older_city_is_believed_only_until_it_restarts(self) -> None:
        self.found(sites=1, cars=2)
        self.take_snapshot()
        self.sidelink("site", "set", self.list_sites(range(3)))

        def uptime() -> int:
            return int(self.ask("status")[1][0]["uptime_s"])

        changed = uptime()
        until("the change is some seconds old", lambda: uptime() > changed + 4)
        self.sidelink("ledger")
        (self.folder / "stamps-seen").unlink()
        self.put_back(0)
        until("it is ready", self.running[0].ready)
        self.assertIn("it has restarted with an older city file", self.why_unsure())

    def test_a_copied_folder_counts_as_lost_beside_an_empty_one(self) -> None:
        self.found(sites=2, cars=2)
        self.take_snapshot()
        self.destroy(1)
        self.put_back(0)
        self.start_sites([1])
        until("the loss is named", lambda: "more disks were lost than the ledger covers" in self.why_unsure())
        advice = self.sidelink("status", expect=1)
        self.assertRegex(advice, r"ledger restore`.* for good: `sidelink ledger doubt")

    def test_so_does_a_folder_that_a_copy_was_written_over(self) -> None:
        self.found(sites=2, cars=2)
        self.take_snapshot()
        self.destroy(1)
        relay = self.running[0]
        relay.stop(signal.SIGKILL)
        data = self.folder / "data" / relay.name
        shutil.copytree(self.folder / "snapshot" / relay.name, data, dirs_exist_ok=True)
        relay.start()
        self.start_sites([1])
        until("the loss is named", lambda: "more disks were lost than the ledger covers" in self.why_unsure())

    def test_so_does_one_in_which_only_the_files_that_differ_were_replaced(self) -> None:
        self.found(sites=2, cars=2)
        self.take_snapshot()
        self.destroy(1)
        relay = self.running[0]
        relay.stop(signal.SIGKILL)
        log = f"{relay.name}/ledger.db-wal"
        shutil.copy2(self.folder / "snapshot" / log, self.folder / "data" / log)
        relay.start()
        until("it has opened its ledger", lambda: relay.metric("ledger_shards"))
        relay.stop(signal.SIGKILL)
        relay.start()
        self.start_sites([1])
        until("the loss is named", lambda: "more disks were lost than the ledger covers" in self.why_unsure())

    def test_so_does_one_that_a_backup_was_then_restored_into(self) -> None:
        self.found(sites=2, cars=2)
        self.sidelink("ledger", "backup", "all.db")
        self.take_snapshot()
        self.destroy(1)
        relay = self.running[0]
        relay.stop(signal.SIGKILL)
        data = self.folder / "data" / relay.name
        shutil.copy2(self.folder / "snapshot" / relay.name / "ledger.db-wal", data)
        self.sidelink("ledger", "restore", "all.db", "--site=0", f"--data={data}")
        relay.start()
        self.start_sites([1])
        until("the loss is named", lambda: "more disks were lost than the ledger covers" in self.why_unsure())

    def test_a_folder_whose_rights_are_set_while_it_runs_and_before_it_starts_is_no_copy(self) -> None:
        self.found(sites=2, cars=2)
        relay = self.running[0]
        set_rights = ["chgrp", "-R", str(os.getgid()), str(self.folder / "data" / relay.name)]
        relay.send(signal.SIGSTOP)
        subprocess.run(set_rights, check=True)
        relay.send(signal.SIGCONT)
        self.destroy(1)
        relay.stop(signal.SIGKILL)
        subprocess.run(set_rights, check=True)
        relay.start()
        self.start_sites([1])
        until("a bill is sure", lambda: self.bills() is not None)
