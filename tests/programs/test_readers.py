"""A reader's key on a running fleet, from a machine that has only copies of the fleet's files."""

import json
import shutil
import signal

from fleet import GENERATED, FleetTest, until, watching

AS_READER = ("--city", "desk/city.toml", "--identity", "desk/reader-1.key")


class Readers(FleetTest):
    def test_a_reader_reads_everything_changes_nothing_and_can_be_revoked(self) -> None:
        self.found_city(cars=2)
        self.sidelink("enrol", "reader", "1")
        desk = self.folder / "desk"
        desk.mkdir()
        for name in ("city.toml", "reader-1.key", "credentials.csv"):
            shutil.copy(self.folder / name, desk)
        self.start_relays()
        self.loopback_car(1, GENERATED, "site = 0").start()
        self.loopback_car(2, watching(1), "site = 0").start()
        until("the reader's bill has the stream", lambda: self.billed(*AS_READER) > 0)
        self.sidelink("status", *AS_READER)

        before = self.billed(*AS_READER)
        self.relays.pop().stop(signal.SIGKILL)
        self.assertGreaterEqual(self.billed(*AS_READER), before)
        self.sidelink("ledger", "backup", "desk/copy.db", *AS_READER)
        copy = json.loads(self.sidelink("ledger", "--backup", "desk/copy.db", "--format", "json"))
        self.assertGreaterEqual(sum(row["bytes"] for row in copy["rows"]), before)

        for words in (("ledger", "close", "2020-01-01"), ("recover", "--without", "2")):
            self.assertIn("a reader's key cannot change", self.sidelink(*words, *AS_READER, expect=2))

        self.sidelink("revoke", "reader", "1")
        for relay in self.relays:
            relay.reload()
        self.sidelink("ledger", *AS_READER, expect=1)
        self.assertGreaterEqual(self.billed(), before)

        city = desk / "city.toml"
        city.write_text(city.read_text().replace("version = 1", "version = 2"))
        self.assertIn("changed since it was signed", self.sidelink("ledger", *AS_READER, expect=2))
