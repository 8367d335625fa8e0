"""The manual's steps for a disaster, and the operator's slips, with a folder for each machine."""

import json
import shutil
import signal
import time

from changing_fleet import ChangingFleet
from dates import DAY_S, shifted
from fleet import SIDELINK, until

TO_NOON = DAY_S * 3 / 2 - time.time() % DAY_S  # of tomorrow, so that no test meets midnight


def date(day: int) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + TO_NOON + day * DAY_S))


class DisasterTest(ChangingFleet):
    def machine(self, name: str) -> str:
        """Copies the fleet's files there, and gives the option with which a command runs there."""
        (self.folder / name).mkdir()
        for file in "city.toml", "credentials.csv":
            shutil.copy(self.folder / file, self.folder / name)
        return f"--city={name}/city.toml"

    def stop_relays(self, lose_disks: bool = False) -> None:
        for relay in self.running.values():
            relay.stop(signal.SIGKILL)
        if lose_disks:
            shutil.rmtree(self.folder / "data")

    def start_relays_on(self, day: int) -> None:
        self.operator_prefix = shifted(TO_NOON + day * DAY_S)
        for relay in self.running.values():
            relay.program = [*self.operator_prefix, str(SIDELINK)]
            relay.start()
        self.settle()

    def drive(self, site: int) -> None:
        """Two new cars."""
        self.drive_at(site)
        for number in len(self.cars) - 1, len(self.cars):
            elsewhere = self.machine(f"car-{number}")
            until("it is billed", lambda: self.billed(elsewhere, f"--car={number}"))  # noqa: B023
            self.cars[number].stop()

    def restore(self, file: str, site: int, *options: str, expect: int = 0) -> str:
        words = ("ledger", "restore", file, f"--site={site}", f"--data=data/relay-{site}", *options)
        return self.sidelink(*words, expect=expect)

    def lower_bound(self, *options: str) -> int:
        return int(json.loads(self.sidelink("ledger", "--format=json", *options, expect=1))["total"]["bytes"])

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
