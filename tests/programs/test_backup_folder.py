"""A folder of backups, its upload, and closed days that travel as files, on real relays."""

import datetime
import os
import shutil
import signal
from unittest import mock

from fleet import GENERATED, FleetTest, until, watching

# bench/ledger/history.py tries the real one, with a real S3 server.
RCLONE = """#!/bin/sh
echo "$@" >> rclone.log
test ! -e refuse
"""


class BackupFolderTest(FleetTest):
    def restart(self, sites: list[int], between: list[list[str]]) -> None:
        """With empty disks."""
        for site in sites:
            self.relays[site].stop(signal.SIGKILL)
            shutil.rmtree(self.folder / "data" / f"relay-{site}")
        for words in between:
            self.sidelink(*words)
        for site in sites:
            self.relays[site].start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    def test_a_day_is_backed_up_open_and_closed_and_comes_back_as_files(self) -> None:
        self.found_city(cars=2)
        self.start_relays()
        today = str(datetime.datetime.now(datetime.UTC).date())
        cars = [self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()]
        until("both cars are billed", lambda: self.billed("--car", "1") and self.billed("--car", "2"))
        self.assertIn("and 0 new files", self.sidelink("ledger", "backup", "backups/"))
        for car in cars:
            car.stop()
        self.sidelink("ledger", "close", today, "--early")
        bill = ("ledger", "--day", today, "--by", "car,stream,site", "--format", "csv")
        statement = self.sidelink(*bill)

        self.assertIn("only whole backups", self.sidelink("ledger", "backup", "backups", "--day", today,
                                                          expect=2))
        self.assertIn("needs a folder", self.sidelink("ledger", "backup", "b.db", "--upload=r:", expect=2))
        (self.folder / "rclone").write_text(RCLONE)
        (self.folder / "rclone").chmod(0o755)
        (self.folder / "refuse").touch()
        upload = ("ledger", "backup", "backups", "--upload", "far:our backups")
        with mock.patch.dict(os.environ, PATH=f"{self.folder}:{os.environ['PATH']}"):
            self.assertIn("and 2 new files", self.sidelink(*upload, expect=1))
            (self.folder / "refuse").unlink()
            self.assertIn("and 0 new files", self.sidelink(*upload))
        self.assertEqual((self.folder / "rclone.log").read_text().splitlines(), [
            f"copy --size-only --include {pattern} -- {self.folder}/backups far:our backups"
            for pattern in ("/days/*/*.day", "/days/*/*.day", "/backup-*.db")])
        self.assertEqual(self.sidelink(*bill, "--backup", "backups"), statement)

        self.restart([0, 1, 2], [["ledger", "restore", "backups", f"--site={i}", f"--data=data/relay-{i}"]
                                 for i in range(3)])
        self.assertEqual(self.sidelink(*bill), statement)
        self.restart([0], [])
        files = list((self.folder / "data/relay-0/days").glob("*/*.day"))
        self.assertEqual(len(files), 2)
        self.assertEqual(self.relays[0].metric("ledger_fetched_bytes_total"),
                         sum(file.stat().st_size for file in files))
        self.relays[1].stop()
        self.assertEqual(self.sidelink(*bill), statement)
