"""A reader's key on a running fleet, from a machine that has only copies of the fleet's files."""

import json
import shutil
import signal
import time

from dates import DAY_S
from fleet import GENERATED, FleetTest, until, watching

AS_READER = ("--city", "desk/city.toml", "--identity", "desk/reader-1.key")


class Readers(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.sidelink("enrol", "reader", "1")
        desk = self.folder / "desk"
        desk.mkdir()
        for name in ("city.toml", "reader-1.key", "credentials.csv"):
            shutil.copy(self.folder / name, desk)
        self.start_relays()

    def test_a_reader_sees_a_loss_and_is_sure_again_once_an_operator_has_named_the_day(self) -> None:
        def day(ago: int) -> str:
            return time.strftime("%F", time.gmtime(time.time() - ago * DAY_S))

        early, last, later = day(3), day(2), day(1)
        for who in ((), AS_READER):
            self.sidelink("ledger", *who)
        for relay in self.relays:
            relay.stop()
        shutil.rmtree(self.folder / "data")
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
        self.assertIn("an earlier bill had", self.sidelink("ledger", "--format=json", *AS_READER, expect=1))

        follow = ("ledger", "doubt", "--until", last, *AS_READER)
        for naming in (("--until", early), ("--until", last, "--instead-of", early)):
            self.sidelink(*follow, expect=1)
            self.sidelink("ledger", "--from", later, *AS_READER, expect=1)
            self.sidelink("ledger", "doubt", *naming)
        self.sidelink(*follow)
        self.sidelink("ledger", "--from", later, *AS_READER)
        self.sidelink("ledger", "--from", last, *AS_READER, expect=1)

    def test_no_two_readers_are_enrolled_that_could_raise_each_others_stamps(self) -> None:
        self.assertIn("with reader 1,", self.sidelink("enrol", "reader", "32769", expect=2))
        self.assertIn("with reader 2,", self.sidelink("enrol", "reader", "2", "65538", expect=2))
        (self.folder / "request.csv").write_text(self.sidelink("keygen", "reader", "65537", "../far.key"))
        self.assertIn("with reader 1,", self.sidelink("sign", "request.csv", expect=2))
        self.sidelink("enrol", "reader", "32770")
        self.sidelink("enrol", "operator", "32769")
        self.sidelink("revoke", "reader", "1")
        for _ in range(2):
            self.sidelink("sign", "request.csv")

    def test_a_reader_reads_everything_changes_nothing_and_can_be_revoked(self) -> None:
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

        city = self.folder / "desk/city.toml"
        city.write_text(city.read_text().replace("version = 1", "version = 2"))
        self.assertIn("changed since it was signed", self.sidelink("ledger", *AS_READER, expect=2))
