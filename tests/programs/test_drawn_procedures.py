"""The manual's procedures in an order that a seed draws, from current and older folders, while relays fail.

Cars 1 and 2 drive throughout, car 3 is parked, and car 4 has no modem. PROCEDURES_SEED and PROCEDURES_STEPS
draw other sequences.
"""

import json
import math
import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

from applied_fleet import AppliedFleet
from fleet import SIDELINK, Member, until
from homes import LIST


class DrawnProcedures(AppliedFleet):
    car_count = 4

    def setUp(self) -> None:
        super().setUp()
        self.dice = random.Random(int(os.environ.get("PROCEDURES_SEED", "1")))
        self.sender, self.viewer, self.parked, self.unplugged = self.cars
        self.unplugged.config.write_text(self.unplugged.config.read_text() + "[cellular]\nrepair = false\n")
        self.absent: Member | None = None
        self.revoked: list[Path] = []
        self.cap = 8
        self.copies = 0
        self.set_the_cap()
        self.back_up()
        for car in self.sender, self.viewer:
            car.start()

    def back_up(self) -> None:
        self.copies += 1
        self.backup, self.backups_cap = self.copy(f"backup-{self.copies}"), self.cap

    def apply(self, *options: str) -> None:
        """It exits 0 just if every relay can be reached, and the change is then in force at once."""
        self.sidelink("apply", *options, expect=1 if self.absent else 0)
        self.check_that_no_revoked_key_is_served()
        if not self.absent:
            self.assertNotIn("new to", self.sidelink("apply", "--dry-run"))

    def check_that_no_revoked_key_is_served(self) -> None:
        for thief in self.revoked[-2:]:
            words = ("status", "--format", "json", "--timeout", "1", "--identity", "operator-2.key")
            said = subprocess.run([SIDELINK, *words], cwd=thief, capture_output=True).stdout
            self.assertEqual({each["state"] for each in json.loads(said)}, {"no answer"})

    def check_that_nobody_is_stranded(self) -> None:
        self.await_status()
        version = self.relays[0].metric('delivered_version{part="settings"}')
        for car in self.sender, self.viewer:
            until("it has the settings", lambda: car.api("GET", "status")["settings_version"] == version)
            until("it has a path", lambda: car.api("GET", "status")["path"] == "working")
        self.viewer.await_more("frames_received_total", 3)

    def set_the_cap(self) -> None:
        self.cap += 1
        (self.folder / "settings.toml").write_text(f"budget_percent = {self.cap}\n")
        self.apply()

    def renew(self) -> None:
        self.sidelink("renew", "--days", str(self.dice.choice([90, 120, 400])))
        self.apply()

    def steal_a_key(self) -> None:
        """Operator 2 is revoked, and enrolled again."""
        self.copies += 1
        self.revoked.append(self.copy(f"thief-{self.copies}"))
        self.sidelink("revoke", "operator", "2")
        self.sidelink("enrol", "operator", "2")
        self.apply()
        self.back_up()

    def lose_the_folder(self) -> None:
        self.set_the_cap()
        self.copies += 1
        self.folder, self.cap = self.backup, self.backups_cap
        self.sidelink("revoke", "car", str(100 + self.copies))
        self.sidelink("apply", expect=2)
        self.apply("--overwrite")
        self.back_up()

    def rotate_the_fleets_key(self) -> None:
        self.sidelink("rotate", "fleet")
        self.apply()
        self.renew()
        until("the cars that drive are renewed", lambda: self.cars_yet_to_renew() <= {"3", "4"})
        self.sidelink("rotate", "fleet", "--finish")
        self.apply()
        self.back_up()

    def cars_yet_to_renew(self) -> set[str]:
        words = ("expiring", "--days", "3650", "--format", "csv")
        done = subprocess.run([SIDELINK, *words], cwd=self.folder, capture_output=True, text=True)
        rows = [line.split(",") for line in done.stdout.splitlines()[1:]]
        return {row[0] for row in rows if row[2]} if done.returncode == 0 else {"unknown"}

    def rotate_a_relay(self) -> None:
        site = self.dice.randrange(3)
        relay = self.relays[site]
        for finish in (), ("--finish",):
            self.sidelink("rotate", "relay", str(site), *finish)
            shutil.copy(self.folder / f"{relay.name}.key", self.home(relay))
            if relay is not self.absent:
                relay.reload()
            self.apply()
        self.back_up()

    def draw(self, faults: list[str], steps: int) -> None:
        procedures = [self.set_the_cap, self.renew, self.steal_a_key, self.lose_the_folder]
        procedures += [self.rotate_the_fleets_key, self.rotate_a_relay]
        steps = int(os.environ.get("PROCEDURES_STEPS", steps))
        for procedure in self.dice.sample(procedures * math.ceil(steps / len(procedures)), steps):
            fault = self.dice.choice(faults)
            print(procedure.__name__, fault, flush=True)
            if fault != "none":
                self.absent = self.dice.choice(self.relays)
                self.absent.send(signal.SIGSTOP) if fault == "cut off" else self.absent.stop(signal.SIGKILL)
            procedure()
            if relay := self.absent:
                if fault == "emptied":
                    shutil.rmtree(self.home(relay) / "data")
                if fault == "cut off":
                    relay.send(signal.SIGCONT)
                    if procedure == self.rotate_a_relay:
                        relay.reload()
                else:
                    relay.start()
                self.absent = None
            self.check_that_no_revoked_key_is_served()
            self.check_that_nobody_is_stranded()

    def test_a_revoked_car_is_out_though_a_relay_is_cut_off(self) -> None:
        """A relay is cut off by a pause, which also has its peers and `apply` wait in vain."""
        self.draw(["cut off"], steps=1)
        shutil.copy(self.folder / LIST, self.home(self.parked))
        self.parked.start().await_more("frames_received_total", 3)
        self.absent = self.dice.choice(self.relays)
        self.absent.send(signal.SIGSTOP)
        self.sidelink("revoke", "car", "3")
        self.sidelink("apply", expect=1)
        until("the stolen car is out", lambda: self.parked.metric("views_lost_total"))
        self.absent.send(signal.SIGCONT)
        self.check_that_nobody_is_stranded()
        received = self.parked.metric("frames_received_total")
        self.viewer.await_more("frames_received_total", 30)
        self.assertEqual(self.parked.metric("frames_received_total"), received)

    def test_no_revoked_key_is_served_and_no_member_is_stranded(self) -> None:
        self.draw(["none", "down", "emptied"], steps=6)
        for car in self.parked, self.unplugged:
            shutil.copy(self.folder / LIST, self.home(car))
            car.start().await_more("frames_received_total", 3)
        until("the parked car has a path", lambda: self.parked.api("GET", "status")["path"] == "working")
        self.sidelink("revoke", "car", "4")
        self.apply()
        until("the car without a modem is out", lambda: self.unplugged.metric("views_lost_total"))
