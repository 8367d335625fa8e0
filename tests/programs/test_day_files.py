"""The closed days of the last release become files, which heal, and no bill changes by a byte."""

import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from fleet import FleetTest, until

FLEET = Path(__file__).parent / "version-8"
CLOSED = Path(__file__).parents[1] / "ledger/version-8"
BILLS = {"cars.csv": "car", "sites.csv": "site", "bill.csv": "car,day,site",
         "streams.csv": "car,day,stream,site"}
FILES = 5  # each car is in another shard


class FromTheLastRelease(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        shutil.copytree(FLEET, self.folder)
        for key in self.folder.glob("*.key"):
            key.chmod(0o600)
        for site, name in enumerate(("killed-relay", "relay-1", "relay-2")):
            shutil.copy(CLOSED / name / "ledger.db", self.folder / f"data/relay-{site}")
        self.sidelink("renew")  # they may have expired since they were recorded
        self.start_relays()

    def files(self, site: int) -> dict[Path, bytes]:
        days = self.folder / f"data/relay-{site}/days"
        return {file.relative_to(days): file.read_bytes() for file in days.glob("*/*.day")}

    def expect_the_released_bills(self) -> None:
        for name, by in BILLS.items():
            bill = self.sidelink("ledger", "--format=csv", f"--by={by}")
            self.assertEqual(bill, (CLOSED / name).read_text())

    def restart_without(self, gone: Callable[[int], list[Path]]) -> None:
        until("each relay has the files", lambda: all(len(self.files(site)) == FILES for site in range(3)))
        for relay in self.relays:
            relay.stop(signal.SIGKILL)
        for site, relay in enumerate(self.relays):
            for file in gone(site):
                (self.folder / f"data/relay-{site}/days" / file).unlink()
            relay.start()

    def expect_to_heal(self) -> None:
        until("all are ready", lambda: all(len(self.files(site)) == FILES and relay.ready()
                                           for site, relay in enumerate(self.relays)))
        self.expect_the_released_bills()
        self.sidelink("status")
        self.assertEqual(list(self.folder.glob("data/*/damaged-*.db")), [])

    def test_each_relay_lacks_files_and_only_one_has_each(self) -> None:
        self.restart_without(lambda site: [file for index, file in enumerate(sorted(self.files(site)))
                                           if index % 3 != site])
        self.expect_to_heal()

    def test_files_that_no_relay_has_cost_only_their_days_until_one_relay_is_restored(self) -> None:
        self.sidelink("ledger", "backup", "all.db")
        self.restart_without(lambda site: list(self.files(site)))
        until("all say so", lambda: all(f"lacks {FILES} of" in relay.call("GET", "/ready")[1]
                                        for relay in self.relays))
        self.assertIn("missing files in `days`", self.sidelink("status", expect=1))
        self.sidelink("ledger", expect=1)
        self.billed(f"--from={time.strftime('%Y-%m-%d', time.gmtime(time.time() + 9 * 86400))}")
        self.relays[0].stop()
        self.sidelink("ledger", "restore", "all.db", "--site=0", "--data=data/relay-0")
        self.relays[0].start()
        self.expect_to_heal()

    def test_they_become_files_and_one_that_is_damaged_is_fetched_again(self) -> None:
        until("each relay has the files", lambda: all(len(self.files(site)) == FILES for site in range(3)))
        sound = self.files(0)
        self.assertEqual([self.files(1), self.files(2)], [sound, sound])
        self.expect_the_released_bills()

        self.relays[0].stop(signal.SIGKILL)
        days = self.folder / "data/relay-0/days"
        altered, missing = sorted(sound)[:2]
        (days / altered).write_bytes(sound[altered][:-4] + b"oops")
        (days / missing).unlink()
        self.relays[0].start()
        self.expect_the_released_bills()
        until("it has found both", lambda: self.billed("--by=stream") > 0 and missing in self.files(0)
              and (days / altered).with_suffix(".damaged").exists())
        until("it is ready again", self.relays[0].ready)
        self.relays[1].stop(signal.SIGKILL)
        self.expect_the_released_bills()
        until("it has the very files", lambda: self.files(0) == sound)
        self.assertEqual(list(days.parent.glob("damaged-*.db")), [])
