"""Losses that only some shards, commands or clocks would show."""

import contextlib
import json
import os
import shutil
import subprocess

from dates import DAY_S, shifted
from disaster_fleet import TO_NOON, DisasterFleet, date
from fleet import SIDELINK, until
from known_bug import known_bug


class DoubtTest(DisasterFleet):
    def test_a_loss_that_only_some_shards_show_is_named_in_all(self) -> None:
        self.found(sites=7, cars=2)
        for site in range(3):
            self.destroy(site)
        self.start_sites(range(3))
        self.settle()
        self.sidelink("ledger", "doubt", f"--until={date(0)}")
        for car in range(1, 9):
            self.lower_bound(f"--car={car}", f"--day={date(0)}")
        self.billed(f"--day={date(1)}")

    def test_a_day_that_one_shard_shows_to_be_closed_after_a_loss_is_in_doubt_for_every_car(self) -> None:
        self.found(sites=1, cars=2)
        timer = self.machine("timer")
        self.billed()
        self.stop_relays()
        shutil.copytree(self.folder / "data", self.folder / "snapshot")
        self.start_relays_on(0)
        self.billed("--car=1")
        self.stop_relays(lose_disks=True)
        (self.folder / "snapshot").rename(self.folder / "data")
        self.start_relays_on(1)
        self.sidelink("ledger", "close", date(0), "--archive=timer/archive", timer)
        self.sidelink("ledger", "backup", "all.db", timer)
        self.stop_relays(lose_disks=True)
        self.restore("all.db", 0)
        self.start_relays_on(1)
        for _ in range(2):
            self.lower_bound("--car=2", f"--day={date(0)}")
        self.sidelink("ledger", "doubt", f"--until={date(1)}")
        self.lower_bound("--car=2", f"--day={date(0)}", self.machine("new"))

    def test_a_day_that_is_half_closed_is_the_only_sign_of_a_rollback(self) -> None:
        self.found(sites=7, cars=2)
        self.stop_relays()
        self.start_relays_on(1)
        for site in range(3):
            self.running[site].stop()
        self.sidelink("ledger", "close", date(0), expect=1)
        for site in range(3, 7):
            self.running[site].stop()
        shutil.copytree(self.folder / "data", self.folder / "snapshot")
        self.start_relays_on(1)
        self.drive(0)
        self.stop_relays(lose_disks=True)
        (self.folder / "snapshot").rename(self.folder / "data")
        self.start_relays_on(1)
        self.assertEqual(self.sidelink("ledger", self.machine("new"), expect=1), "")

    def test_a_bill_that_has_waited_for_a_close_has_each_byte_once(self) -> None:
        self.found(sites=7, cars=2)
        self.drive(3)
        self.stop_relays()
        self.start_relays_on(1)
        for site in range(3):
            self.running[site].stop()
        self.sidelink("ledger", "close", date(0), expect=1)
        for site in range(3):
            self.running[site].start()
        self.settle()
        before = self.billed("--car=1") + self.billed("--car=2")
        with subprocess.Popen([*self.operator_prefix, SIDELINK, "ledger", "--format=json"], cwd=self.folder,
                              text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as bill:
            self.sidelink("ledger", "close", date(0))
            lines, why = bill.communicate()
        if bill.returncode == 0:
            self.assertIn(json.loads(lines)["total"]["bytes"], range(before, self.billed() + 1))
        else:  # on a crowded machine, the close can take longer to begin than a bill waits
            self.assertIn("is being closed", why)

    def test_a_closers_slow_clock_lets_no_day_escape_the_operators_word(self) -> None:
        self.found(sites=1, cars=2)
        self.stop_relays()
        self.start_relays_on(3)
        right, self.operator_prefix = self.operator_prefix, shifted(TO_NOON + 2 * DAY_S)
        self.sidelink("ledger", "close", date(0))
        self.operator_prefix = right
        self.sidelink("ledger", "doubt", f"--until={date(3)}")
        self.lower_bound(f"--day={date(0)}")

    def close_beside_a_wrong_relay(self, sites: int, its_day: int, today: int) -> None:
        self.found(sites=sites, cars=2)
        self.stop_relays()
        self.operator_prefix = shifted(TO_NOON + today * DAY_S)
        for site, relay in self.running.items():
            relay.prefix = self.operator_prefix if site else shifted(TO_NOON + its_day * DAY_S)
            relay.start()
        self.settle()
        self.sidelink("ledger", "close", date(0))

    def test_a_relays_slow_clock_lets_no_day_escape_the_operators_word(self) -> None:
        self.close_beside_a_wrong_relay(sites=2, its_day=2, today=3)
        self.sidelink("ledger", "doubt", f"--until={date(3)}")
        self.lower_bound(f"--day={date(0)}")

    def test_known_bug_a_lone_relays_fast_clock_lets_a_later_word_doubt_a_closed_day(self) -> None:
        self.close_beside_a_wrong_relay(sites=1, its_day=9, today=2)
        self.sidelink("ledger", "doubt", f"--until={date(3)}")
        with known_bug():
            self.billed(f"--day={date(0)}")

    def test_a_backup_that_is_held_up_across_a_rollback_hides_no_missing_stamp(self) -> None:
        self.found(sites=1, cars=2)
        self.billed()
        self.stop_relays()
        shutil.copytree(self.folder / "data", self.folder / "snapshot")
        self.start_relays_on(0)
        stamps = self.folder / "stamps-seen"
        older = stamps.read_bytes()
        stamps.unlink()
        os.mkfifo(stamps)  # the backup waits there, and then gets what the file had

        def is_reading() -> int:
            with contextlib.suppress(OSError):
                return os.open(stamps, os.O_WRONLY | os.O_NONBLOCK)
            return 0

        backup = subprocess.Popen([SIDELINK, "ledger", "backup", "all.db"], cwd=self.folder)
        self.addCleanup(backup.kill)
        with open(until("the backup reads the stamps", is_reading), "wb") as pipe:
            stamps.unlink()
            stamps.write_bytes(older)
            self.billed()
            self.stop_relays(lose_disks=True)
            (self.folder / "snapshot").rename(self.folder / "data")
            self.start_relays_on(0)
            pipe.write(older)
        self.assertEqual(backup.wait(120), 1)
        self.lower_bound()
