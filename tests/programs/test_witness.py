"""What the operator's commands say of losses that no relay can see or mend."""

import fcntl
import json
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing
from pathlib import Path

from dates import DAY_S, shifted
from fleet import GENERATED, SIDELINK, FleetTest, until, watching

OWN = shutil.ignore_patterns("data", "archive", "*.db")
TO_NOON = DAY_S * 3 / 2 - time.time() % DAY_S  # of tomorrow, so that no test meets midnight


def run_sql(file: str, statement: str) -> list[tuple[bytes]]:
    with closing(sqlite3.connect(file, isolation_level=None)) as database:
        return database.execute(statement).fetchall()


class WitnessTest(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.start_relays()

    def start_again(self) -> None:
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    def test_a_bill_that_is_lower_than_one_seen_here_before_is_unsure_and_no_restore_ends_that(self) -> None:
        cars = [self.loopback_car(1, GENERATED).start(), self.loopback_car(2, watching(1)).start()]
        until("a car is billed", lambda: self.billed("--car", "1"))
        for car in cars:
            car.stop()
        billed = self.billed()
        self.sidelink("ledger", "backup", "backup.db")
        for site, relay in enumerate(self.relays):
            relay.stop(signal.SIGKILL)
            shutil.rmtree(self.folder / f"data/relay-{site}")
        self.start_again()
        for only in ("--by=car", "--car=1", "--site=0"):
            answer = self.sidelink("ledger", "--format=json", only, expect=1)
            self.assertIn("that an earlier bill had", answer)

        for site, relay in enumerate(self.relays):
            relay.stop()
            self.sidelink("ledger", "restore", "backup.db", f"--site={site}", f"--data=data/relay-{site}")
        self.start_again()
        self.assertGreaterEqual(self.lower_bound(), billed)

    def lower_bound(self, *options: str) -> int:
        return int(json.loads(self.sidelink("ledger", "--format=json", *options, expect=1))["total"]["bytes"])

    def test_old_disks_that_return_lack_what_the_new_ones_took(self) -> None:
        self.drive()
        billed = self.billed()
        for relay in self.relays:
            relay.stop()
        (self.folder / "data").rename(self.folder / "unmounted")
        self.start_again()
        self.assert_unsure()
        for relay in self.relays:
            relay.stop()
        shutil.rmtree(self.folder / "data")
        (self.folder / "unmounted").rename(self.folder / "data")
        self.start_again()
        self.assertGreaterEqual(self.lower_bound(), billed)

    def test_the_timer_fails_if_it_can_keep_no_stamp(self) -> None:
        self.sidelink("ledger", "close", "--older-than=1")
        self.operator_prefix = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1; exec "$0" "$@"']  # as on a full disk
        self.sidelink("ledger", "close", "--older-than=1", expect=1)
        self.operator_prefix = []
        busy = self.folder / "data/relay-0/stamps-seen"
        (self.folder / "stamps-seen").rename(busy)
        (self.folder / "stamps-seen").symlink_to(busy)
        self.sidelink("ledger", "close", "--older-than=1", expect=1)

    def drive(self, until_billed_over: int = 0) -> None:
        """It asks from another folder, so the fleet's own has seen no bill."""
        shutil.copytree(self.folder, other := self.folder.with_name("other"), ignore=OWN, dirs_exist_ok=True)
        (other / "stamps-seen").unlink(missing_ok=True)
        city = f"--city={other}/city.toml"
        before = [max(self.billed(city, f"--car={car}"), until_billed_over) for car in (1, 2)]
        cars = [self.loopback_car(1, GENERATED), self.loopback_car(2, watching(1))]
        for car in cars:
            car.program = self.relays[0].program
            car.start()
        for number, was in enumerate(before, 1):
            until("it is billed", lambda: self.billed(city, f"--car={number}") > was)  # noqa: B023
        for car in cars:
            car.stop()

    def restore(self, *backups: str, lose_disks: bool = False) -> None:
        for relay in self.relays:
            relay.stop()
        if lose_disks:
            shutil.rmtree(self.folder / "data")  # the cars' too, which would report their last stream again
        for site in range(len(self.relays)):
            for backup in backups:
                self.sidelink("ledger", "restore", backup, f"--site={site}", f"--data=data/relay-{site}")
        self.start_again()

    def go_to(self, seconds: float) -> str:
        """Every later process has that clock. It gives the date."""
        self.operator_prefix = shifted(seconds)
        for relay in self.relays:
            relay.program = [*self.operator_prefix, str(SIDELINK)]
        self.restore()
        return time.strftime("%Y-%m-%d", time.gmtime(time.time() + seconds))

    def assert_unsure(self, *options: str) -> None:
        answer = self.sidelink("ledger", "--format=json", *options, expect=1)
        self.assertIn("that an earlier bill had", answer)

    def test_a_missing_stamp_puts_every_shard_in_doubt(self) -> None:
        self.billed()
        for relay in self.relays:
            relay.stop()
        shutil.copytree(self.folder / "data", older := self.folder.with_name("older"))
        self.start_again()
        self.drive()
        self.billed("--car=1")
        for relay in self.relays:
            relay.stop()
        shutil.rmtree(self.folder / "data")
        older.rename(self.folder / "data")
        self.start_again()
        shutil.copy(seen := self.folder / "stamps-seen", unaware := self.folder / "unaware")
        for first in ("--by=car", "--car=1", "--car=2"):
            shutil.copy(unaware, seen)
            self.assert_unsure(first)
            self.assert_unsure("--car=2")
        today = time.strftime("%Y-%m-%d", time.gmtime())
        self.assertIn("In 256 shards", self.sidelink("ledger", "doubt", f"--until={today}"))

    def test_one_cars_bill_heeds_a_missing_stamp_of_a_shard_that_was_stamped_before_its_own(self) -> None:
        """Copies of different moments can lack car 1's stamp, and have car 2's later one."""
        self.billed("--car=1")
        for relay in self.relays:
            relay.stop()
        files = [str(file) for file in self.folder.glob("data/relay-*/ledger.db")]
        stamps = "SELECT key FROM closed WHERE substr(key, 2, 3) = x'070001' AND substr(key, 5) > x'00000002'"
        (shard,) = {key[:1] for file in files for (key,) in run_sql(file, stamps)}
        self.start_again()
        self.billed("--car=2")
        for relay in self.relays:
            relay.stop()
        for file in files:
            for table in ("closed", "closed_car_digests", "closed_day_digests"):
                run_sql(file, f"DELETE FROM {table} WHERE substr(key, 1, 1) = x'{shard.hex()}'")
        self.start_again()
        self.assert_unsure("--car=2")

    def test_stamps_are_found_whichever_link_leads_to_the_city_file_and_wherever_it_leads_next(self) -> None:
        for name in ("used", "new", "moved"):
            (self.folder / name).mkdir()
        for name in ("used", "new"):
            (self.folder / name / "city.toml").symlink_to("../city.toml")
        self.billed("--city=used/city.toml")
        self.restore(lose_disks=True)
        self.assert_unsure("--city=new/city.toml")
        self.assert_unsure()
        for file in self.folder.glob("city.toml*"):
            shutil.copy(file, self.folder / "moved")
        (self.folder / "used/city.toml").unlink()
        (self.folder / "used/city.toml").symlink_to("../moved/city.toml")
        self.assert_unsure("--city=used/city.toml")

    def test_one_cars_bill_is_noted_and_new_bytes_do_not_make_up_for_it(self) -> None:
        self.go_to(TO_NOON)
        self.drive()
        seen = self.billed("--car=1")
        self.restore(lose_disks=True)
        self.assert_unsure("--car=1")
        self.drive(until_billed_over=seen)
        self.assert_unsure("--car=1")

    def test_a_later_day_hides_no_loss_from_any_bill(self) -> None:
        day = self.go_to(TO_NOON)
        self.drive()
        self.billed()
        self.restore(lose_disks=True)
        later = self.go_to(TO_NOON + DAY_S)
        self.drive()
        for only in ("--car=1", "--site=0", f"--day={later}"):
            self.assert_unsure(only)
        self.sidelink("ledger", "doubt", f"--until={day}")
        self.assertGreater(self.billed(f"--day={later}"), 0)
        for only in ("--car=1", "--site=0", "--city=../other/city.toml"):
            self.assertIn("disks were lost", self.sidelink("ledger", "--format=json", only, expect=1))

    def test_a_day_that_is_known_to_be_short_is_neither_closed_nor_backed_up_as_sure(self) -> None:
        day = self.go_to(TO_NOON)
        self.drive()
        self.sidelink("ledger", "backup", "older.db")
        self.drive()
        billed = self.billed()
        self.sidelink("ledger", "backup", "later.db")
        self.restore("older.db", lose_disks=True)
        today = self.go_to(TO_NOON + 3 * DAY_S)
        self.sidelink("ledger", "close", "--older-than=1", expect=1)
        self.sidelink("ledger", "backup", "day.db", f"--day={day}", expect=1)
        self.assertFalse((self.folder / "day.db").exists())
        self.sidelink("ledger", "backup", "all.db", expect=1)
        self.assertTrue((self.folder / "all.db").exists())
        self.assertLess(self.lower_bound("--backup=all.db"), billed)
        self.restore("later.db")
        self.sidelink("ledger", "close", "--older-than=1", expect=1)
        for wrong in ("2099-01-01", day[:7], "1999-01-01"):
            self.sidelink("ledger", "doubt", f"--until={wrong}", expect=2)
        self.assertIn("In 256 shards", self.sidelink("ledger", "doubt", f"--until={day}"))
        self.sidelink("ledger", "close", "--older-than=1")
        self.assertGreaterEqual(self.lower_bound(f"--day={day}"), billed)
        self.sidelink("ledger", f"--day={today}")

    def test_the_citys_archives_are_heeded_by_a_backup_and_by_a_close_elsewhere(self) -> None:
        day = self.go_to(TO_NOON)
        self.drive()
        self.sidelink("ledger", "close", day, "--early")
        (self.folder / "stamps-seen").unlink()
        self.restore(lose_disks=True)
        self.sidelink("ledger", "backup", "day.db", f"--day={day}", expect=1)
        self.sidelink("ledger", "close", day, "--early", "--archive=elsewhere", expect=1)
        self.assertEqual(list(self.folder.glob("elsewhere/*")), [])

    def test_a_short_backup_is_unsure_though_the_relays_are_silent_while_it_is_checked(self) -> None:
        self.drive()
        self.billed()
        self.restore(lose_disks=True)
        for relay in self.relays:
            relay.send(signal.SIGSTOP)
        with subprocess.Popen([SIDELINK, "ledger", "backup", "all.db"], cwd=self.folder) as backup:
            # It has its file open only once the check is over.
            until("it copies", lambda: backup.poll() is not None or list(self.folder.glob("all.db*")))
            for relay in self.relays:
                relay.send(signal.SIGCONT)
        self.assertEqual(backup.returncode, 1)

    def test_a_backup_that_cannot_be_compared_with_the_earlier_bills_is_unsure(self) -> None:
        day = self.go_to(TO_NOON)
        self.drive()
        self.billed()
        (seen := self.folder / "stamps-seen").rename(kept := self.folder / "kept")
        seen.mkdir()  # not even root can read it
        self.assertIn("cannot be compared", self.sidelink("ledger", "--format=json", expect=1))
        self.sidelink("ledger", "backup", "day.db", f"--day={day}", expect=1)
        self.sidelink("ledger", "backup", "all.db", expect=1)
        self.sidelink("ledger", "close", day, "--early", expect=1)
        seen.rmdir()
        kept.rename(seen)
        self.sidelink("ledger", "backup", "day.db", f"--day={day}")

    def test_lost_adjustments_are_missed_too(self) -> None:
        day = self.go_to(TO_NOON)
        self.sidelink("ledger", "close", day, "--early")
        self.drive()
        self.assertGreater(self.billed(), 0)
        self.restore(f"archive/{day}.db", lose_disks=True)
        self.assert_unsure()

    def test_an_unfinished_close_excuses_no_other_day(self) -> None:
        first = self.go_to(TO_NOON)
        self.drive()
        second = self.go_to(TO_NOON + DAY_S)
        (self.folder / "archive" / f"{first}.db").mkdir(parents=True)  # so the close cannot finish
        self.sidelink("ledger", "close", first, expect=1)
        (self.folder / "archive" / f"{first}.db").rmdir()
        self.sidelink("ledger", "backup", "night.db")
        self.drive()
        self.billed(f"--day={second}")
        self.restore("night.db", lose_disks=True)
        self.sidelink("ledger", "close", second[:7], "--early", expect=1)
        self.assert_unsure(f"--day={second}")
        self.assertEqual(list(self.folder.glob("archive/*.db")), [])

    def test_a_bill_is_noted_only_while_no_other_is(self) -> None:
        self.drive()
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        with subprocess.Popen([SIDELINK, "ledger"], cwd=self.folder, stdout=subprocess.DEVNULL) as bill:
            try:
                waits = re.compile(rf"-> FLOCK +\S+ +WRITE {bill.pid} ")
                locks = Path("/proc/locks")
                until("it waits", lambda: bill.poll() is not None or waits.search(locks.read_text()))
                self.assertFalse((self.folder / "stamps-seen").exists())
            finally:
                os.close(folder)
        self.assertTrue((self.folder / "stamps-seen").exists())

    def test_a_shard_without_a_majority_gets_new_homes_only_if_a_loss_is_accepted(self) -> None:
        for relay in self.relays[1:]:
            relay.stop(signal.SIGKILL)
        self.sidelink("recover", "--without", "1,2", expect=1)
        self.sidelink("recover", "--without", "1,2", "--accept-loss")
        bill = self.sidelink("ledger", "--format=json", expect=1)
        self.assertIn("loss was accepted (site 1 on", bill)
        self.assertNotIn("leaves out", bill)
