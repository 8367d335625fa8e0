"""A fleet's folder, or a relay's, is older than what has been applied."""

import shutil
import subprocess

from applied_fleet import AppliedFleet
from fleet import SIDELINK, until
from homes import CITY, LIST
from known_bug import known_bug


class OlderFolders(AppliedFleet):
    def test_applies_that_no_relay_answers_do_not_let_it_overtake(self) -> None:
        (self.folder / "settings.toml").write_text("resend = true\n")
        self.sidelink("apply")
        self.folder = self.backup
        for relay in self.relays:
            relay.stop(9)
        for percent in (7, 6):
            (self.folder / "settings.toml").write_text(f"budget_percent = {percent}\n")
            self.sidelink("apply", expect=1)
        self.relays[0].start()
        self.assertIn("something newer", self.sidelink("apply", expect=2))

    def test_known_bug_one_that_has_counted_past_the_relays_undoes_no_domain(self) -> None:
        city = self.folder / CITY
        newer = city.read_text().replace("\nversion = 2", "\nversion = 3")
        city.write_text(newer.replace("\nid = 0\n", '\nid = 0\ndomain = "north"\n'))
        self.sidelink("sign-city")
        self.sidelink("apply")
        for car in "12":
            self.sidelink("revoke", "car", car, "--fleet", str(self.backup))
        done = subprocess.run([SIDELINK, "apply"], cwd=self.backup, capture_output=True)
        with known_bug():
            self.assertEqual(done.returncode, 2)

    def test_known_bug_overwriting_keeps_or_names_a_car_that_was_enrolled_since(self) -> None:
        self.sidelink("enrol", "car", "9")
        self.sidelink("apply")
        said = self.sidelink("apply", "--overwrite", "--fleet", str(self.backup))
        self.assertIn("car,9,", (self.folder / LIST).read_text())
        with known_bug():
            self.assertTrue("car 9" in said or "car,9," in (self.backup / LIST).read_text())

    def test_known_bug_two_folders_cannot_give_one_version_to_different_settings(self) -> None:
        for folder, absent in (self.folder, self.relays[2:]), (self.backup, self.relays[:2]):
            for relay in absent:
                relay.stop(9)
            if folder == self.backup:
                self.relays[2].start()
            (folder / "settings.toml").write_text(f"budget_percent = {len(absent)}\n")
            self.sidelink("apply", "--fleet", str(folder), expect=1)
        self.relays[0].start()
        versions = [self.relays[site].metric('delivered_version{part="settings"}') for site in (0, 2)]
        with known_bug():
            self.assertNotEqual(*versions)

    def test_known_bug_a_rotated_relay_starts_without_its_data_folder(self) -> None:
        relay = self.relays[2]
        self.rotate_relays()
        shutil.copy(self.folder / "relay-2.key", self.home(relay))
        relay.stop()
        shutil.rmtree(self.home(relay) / "data")
        log = self.home(relay) / "start.log"
        with log.open("w") as out, subprocess.Popen([SIDELINK, "relay", relay.config], stderr=out) as process:
            try:
                until("it starts or ends", lambda: process.poll() or " is on " in log.read_text())
            finally:
                process.kill()
        with known_bug():
            self.assertNotIn("has a different key", log.read_text())
