"""A fleet that loses its disks, and its operators' machines, with a folder for each."""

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


class DisasterFleet(ChangingFleet):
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
