"""What `sidelink apply` delivers when it refuses a folder, and over which relays it counts its success."""

import json
import subprocess

from applied_fleet import AppliedFleet
from fleet import SIDELINK, until
from homes import CITY


class Verdicts(AppliedFleet):
    def relays_that_serve_the_thief(self) -> int:
        words = ("status", "--format", "json", "--identity", "operator-2.key")
        said = subprocess.run([SIDELINK, *words], cwd=self.thief, capture_output=True).stdout
        return sum(each["state"] != "no answer" for each in json.loads(said))

    def test_a_revocation_passes_a_mistyped_file(self) -> None:
        self.assertEqual(self.relays_that_serve_the_thief(), 3)
        (self.folder / "settings.toml").write_text("resend = 3\n")
        self.sidelink("revoke", "operator", "2")
        self.sidelink("apply", expect=2)
        self.assertEqual(self.relays_that_serve_the_thief(), 0)

    def test_a_revocation_after_a_rotation_passes_a_mistyped_file(self) -> None:
        (self.folder / "settings.toml").write_text("resend = 3\n")
        self.sidelink("rotate", "fleet")
        self.sidelink("revoke", "operator", "2")
        done = subprocess.run([SIDELINK, "apply"], cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(done.returncode, 2)
        self.assertIn("3 of 3 relays have this folder's revocations", done.stdout)
        self.assertEqual(self.relays_that_serve_the_thief(), 0)
        (self.folder / "settings.toml").unlink()
        self.sidelink("apply")
        self.await_status()

    def test_the_key_that_lasts_longest_is_replaced(self) -> None:
        self.sidelink("revoke", "operator", "2")
        self.sidelink("enrol", "operator", "2")
        self.sidelink("apply")
        self.assertEqual(self.relays_that_serve_the_thief(), 0)

    def test_the_relay_that_lasts_longest_gets_new_keys(self) -> None:
        self.sidelink("renew", "relay-1.key", "--days", "900")
        self.sidelink("apply")
        self.rotate_relays()

    def test_a_refused_folder_changes_no_fleet_key(self) -> None:
        self.sidelink("enrol", "reader", "1")
        self.sidelink("apply")
        self.sidelink("rotate", "fleet", "--fleet", str(self.backup))
        self.sidelink("apply", "--fleet", str(self.backup), expect=2)
        self.sidelink("revoke", "operator", "2")
        self.sidelink("apply")

    def test_a_backups_revocation_holds_though_another_has_its_number(self) -> None:
        self.sidelink("revoke", "car", "1")
        self.sidelink("apply")
        self.sidelink("revoke", "operator", "2", "--fleet", str(self.backup))
        self.sidelink("apply", "--fleet", str(self.backup), expect=2)
        self.assertIn("took 1 more records", self.relays[0].log.read_text())
        self.assertEqual(self.relays_that_serve_the_thief(), 0)
        self.assertIn("3 of 3", self.sidelink("apply", "--overwrite", "--fleet", str(self.backup)))
        self.assertEqual(self.relays_that_serve_the_thief(), 0)
        self.folder = self.backup
        self.await_status()

    def test_a_backup_from_before_the_first_settings_goes_on_working(self) -> None:
        (self.folder / "settings.toml").write_text("resend = true\n")
        self.sidelink("apply")
        self.folder = self.backup
        self.sidelink("apply", "--overwrite")
        self.sidelink("apply")

    def test_a_backup_takes_the_keys_that_the_relays_have_had_since(self) -> None:
        self.rotate_relays()
        self.folder = self.backup
        self.assertIn("3 of 3", self.sidelink("apply", "--overwrite"))
        self.sidelink("rotate", "fleet")
        self.sidelink("renew", "--days", "400")
        self.sidelink("apply")
        self.sidelink("rotate", "fleet", "--finish")
        self.sidelink("apply")
        self.await_status()

    def test_a_revoked_relay_is_told_and_named_and_no_relay_is_no_success(self) -> None:
        until("it is ready", self.relays[0].ready)
        self.sidelink("revoke", "relay", "0")
        self.assertRegex(self.sidelink("apply"), "site 0 is left out.*\n2 of 2")
        self.assertFalse(self.relays[0].ready())
        self.sidelink("revoke", "relay", "1-2")
        self.sidelink("apply", expect=1)

    def test_revoke_counts_nobody_whom_the_folder_never_enrolled(self) -> None:
        self.assertRegex(self.sidelink("revoke", "car", "2", "9"), "never enrolled car 9.*\nRevoked 1 ")
        self.assertIn("Not revoked: operator 2", self.sidelink("revoke", "reader", "2", expect=1))

    def test_members_with_old_key_files_remember_that_the_city_was_signed(self) -> None:
        self.relays[0].stop()
        for role, member in ("relay", self.relays[0]), ("car", self.cars[0]):
            key, city = self.home(member) / f"{member.name}.key", self.home(member) / CITY
            key.write_text(key.read_text().replace("# city-must-be-signed: yes\n", ""))
            member.start()
            until("it has made a note", lambda: any(self.home(member).rglob("city-must-be-signed")))
            member.stop()
            city.write_text(city.read_text().replace("# signature:", "# once"))
            if role == "car":  # at the same version, a relay goes by the signed copy that `apply` gave it
                self.assertIn("not signed", self.sidelink(role, str(member.config), expect=2))
            city.write_text(city.read_text().replace("\nversion = ", "\nversion = 9"))
            self.assertIn("not signed", self.sidelink(role, str(member.config), expect=2))
