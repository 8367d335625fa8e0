"""Three relays that have had one `sidelink apply`, and two copies of the folder as it was then."""

import shutil
import subprocess
from pathlib import Path

from fleet import SIDELINK, until
from homes import HomesTest


class AppliedFleet(HomesTest):
    car_count = 2

    def setUp(self) -> None:
        super().setUp()
        for relay in self.relays:
            shutil.copy(self.home(relay) / f"{relay.name}.key", self.folder)
            relay.start()
        self.sidelink("enrol", "operator", "2", "--days", "365")
        self.sidelink("apply")
        self.backup = self.copy("backup")
        self.thief = self.copy("thief")

    def copy(self, name: str) -> Path:
        copy = self.folder.with_name(name)
        shutil.copytree(self.folder, copy, ignore=shutil.ignore_patterns("data"))
        return copy

    def await_status(self, code: int = 0, saying: str = "") -> None:
        def agrees() -> bool:
            done = subprocess.run([SIDELINK, "status"], cwd=self.folder, capture_output=True, text=True)
            return done.returncode == code and saying in done.stdout

        until(f"status exits {code} {saying}", agrees)

    def rotate_relays(self) -> None:
        self.sidelink("rotate", "relay", "0-2")
        for relay in self.relays:
            shutil.copy(self.folder / f"{relay.name}.key", self.home(relay))
            relay.reload()
        self.sidelink("apply")
        self.sidelink("rotate", "relay", "0-2", "--finish")
        self.sidelink("apply")
