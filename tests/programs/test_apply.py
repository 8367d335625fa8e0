"""The manual's procedures with `sidelink apply`. One car is parked, and one relay is down, throughout."""

import csv
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from fleet import GENERATED, SIDELINK, FleetTest, Member, free_port, until, watching
from homes import CITY, LIST, HomesTest

MANUAL = Path(__file__).parents[2] / "docs/changes.md"
PARTS = ("city", "settings", "sites", "credentials")


class Apply(HomesTest):
    car_count = 4

    def setUp(self) -> None:
        super().setUp()
        self.sender, self.viewer, self.parked, self.stolen = self.cars
        self.down = self.relays[2]
        for relay in self.relays:
            relay.start()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
        self.down.stop()

    def apply(self, *first: str) -> str:
        if first:
            self.sidelink(*first)
        said = self.sidelink("apply", expect=1)
        self.assertRegex(said, r"site 2: unreachable.*\n2 of 3 relays have everything")
        return said

    def status(self) -> subprocess.CompletedProcess[str]:
        return subprocess.run([SIDELINK, "status"], cwd=self.folder, capture_output=True, text=True)

    def end_the_wait(self) -> None:
        """The relay that was down catches up by itself, and the parked car is given no file."""
        self.down.start()
        until("all relays have everything", lambda: self.status().returncode == 0)
        if not self.sender.process:
            self.sender.start()
        self.parked.start().await_more("frames_received_total", 15)
        until("the parked car uses cellular", lambda: self.parked.metric("cellular_bytes_total") > 2000)

    def hand_key_to(self, member: Member) -> None:
        shutil.copy(self.folder / f"{member.name}.key", self.home(member))

    def versions(self) -> list[float]:
        names = ["city_version", *(f'delivered_version{{part="{part}"}}' for part in PARTS)]
        return [relay.metric(name) for relay in self.relays[:2] for name in names]

    def test_settings_a_revocation_a_renewal_and_new_keys(self) -> None:
        for car in (self.sender, self.viewer, self.stolen):
            car.start()
        self.stolen.await_more("frames_received_total", 15)
        (settings,) = re.findall(r"```toml\n(# settings.toml\n.*?)```", MANUAL.read_text(), re.S)
        (self.folder / "settings.toml").write_text(settings)
        said = self.apply("revoke", "car", "4")
        self.assertIn("revokes car 4\n", said)
        self.assertIn("cars 3: repair = false", said)
        until("the stolen car has no video", lambda: self.stolen.metric("views_lost_total"))

        self.apply("rotate", "fleet")
        self.apply("renew", "--days", "200")
        for car in (self.sender, self.viewer):
            until("it is renewed", lambda: "took a renewed" in car.log.read_text())
            until("it has the new key's settings", lambda: car.api("GET", "status")["settings_version"] == 2)
        self.apply("rotate", "fleet", "--finish")

        self.down.start()
        shutil.copy(self.folder / LIST, self.home(self.parked))
        self.sender.stop()
        self.sender.start()
        self.assertEqual(self.sender.api("GET", "status")["settings"]["bitrate_mbps"], 2)
        self.parked.start().await_more("frames_received_total", 30)
        frame_bytes = self.sender.metric("stream_bytes_total") / self.sender.metric("frames_sent_total")
        self.assertLess(frame_bytes, 3e6 / 8 / 30)
        self.assertEqual(self.viewer.api("GET", "status")["settings"]["budget_percent"], 6)
        until("the relay that was down has caught up", lambda: self.status().returncode == 0)
        self.assertIn("3 of 3 relays", self.sidelink("apply"))
        until("the parked car has its settings", lambda: self.parked.api("GET", "status")["settings_version"])

        def all_are_counted() -> bool:
            for relay in self.relays:
                relay.reload()  # its own files are stale. It counts its cars at once
            return "of the settings: 3\n" in self.status().stdout

        until("status counts the cars", all_are_counted)

    def test_a_folder_from_a_backup_revokes_at_once_and_replaces_nothing_unasked(self) -> None:
        backup = self.folder.with_name("backup")
        shutil.copytree(self.folder, backup, ignore=shutil.ignore_patterns("data"))
        self.apply("revoke", "car", "4")
        self.sidelink("revoke", "operator", "1", "--fleet", str(backup))
        self.sidelink("enrol", "operator", "1", "--fleet", str(backup))
        self.assertIn("--overwrite", self.sidelink("apply", "--fleet", str(backup), expect=2))
        self.assertNotRegex(self.status().stdout, r"\d +(not )?ready")

        self.folder = backup
        self.assertIn("2 of 3 relays", self.sidelink("apply", "--overwrite", expect=1))
        shutil.copy(backup / CITY, self.home(self.stolen))
        self.assertIn("revoked", self.sidelink("car", str(self.stolen.config), expect=2))
        for relay in self.relays[:2]:
            relay.stop(9)
        self.assertEqual(self.relays[0].start().metric("city_version"), 4)

    def revoke_the_operator_from_a_backup(self) -> None:
        backup = self.folder.with_name("backup")
        shutil.copytree(self.folder, backup, ignore=shutil.ignore_patterns("data"))
        self.sidelink("revoke", "car", "4")
        self.sidelink("apply", expect=1)
        self.sidelink("revoke", "operator", "1", "--fleet", str(backup))
        self.sidelink("apply", "--fleet", str(backup), expect=2)

    def test_relays_pass_a_backups_revocation_to_one_that_was_out_of_reach(self) -> None:
        self.down.start().send(signal.SIGSTOP)
        self.revoke_the_operator_from_a_backup()
        self.down.send(signal.SIGCONT)
        self.await_one_city_that_refuses_the_operator()

    def test_a_relay_that_was_down_takes_the_city_though_it_lacks_a_backups_revocation(self) -> None:
        self.revoke_the_operator_from_a_backup()
        self.down.start()
        self.await_one_city_that_refuses_the_operator()

    def await_one_city_that_refuses_the_operator(self) -> None:
        until("all agree", lambda: len({relay.metric("city_digest") for relay in self.relays}) == 1)
        self.assertNotRegex(self.status().stdout, r"\d +(not )?ready")

    def cars_yet_to_renew(self) -> list[str]:
        said = self.sidelink("expiring", "--days", "3650", "--format", "csv")
        return [row["car"] for row in csv.DictReader(said.splitlines()) if row["renewed_until"]]

    def test_expiring_names_the_parked_car_until_it_has_its_renewal(self) -> None:
        self.apply("revoke", "car", "4")
        self.assertEqual(self.expiring(30), {})
        self.assertEqual(self.expiring(100), dict.fromkeys("123", "renewal"))
        self.apply("renew", "--days", "120")
        self.assertEqual(self.expiring(100), dict.fromkeys("123", "drive"))
        for car in (self.sender, self.viewer):
            car.start()
        until("the cars that drive are renewed", lambda: self.expiring(100) == {"3": "drive"})

        self.apply("rotate", "fleet")
        self.apply("renew")
        until("the new key has renewed them", lambda: self.cars_yet_to_renew() == ["3"])
        self.apply("rotate", "fleet", "--finish")
        self.assertEqual(self.expiring(30), {"3": "file"})
        shutil.copy(self.folder / LIST, self.home(self.parked))
        self.end_the_wait()
        until("no car is left", lambda: self.expiring(100) == {})

    def test_key_files_are_renewed_and_a_lost_list_is_made_again(self) -> None:
        self.sidelink("revoke", "car", "1-4")
        self.apply("enrol", "car", "1-3", "--days", "10")
        for relay in self.relays:
            shutil.copy(self.home(relay) / f"{relay.name}.key", self.folder)
        for car in self.cars[:3]:
            (self.home(car) / LIST).unlink()
            self.hand_key_to(car)
        for car in (self.sender, self.viewer):
            car.start()
        self.assertEqual(self.expiring(30), dict.fromkeys("123", "renewal"))

        self.sidelink("renew", "car-2.key")
        self.hand_key_to(self.viewer)
        self.viewer.reload()
        until("that car has left the list", lambda: self.expiring(30) == dict.fromkeys("13", "renewal"))

        (self.folder / LIST).unlink()
        self.apply("renew")
        until("only the parked car is left", lambda: self.expiring(30) == {"3": "drive"})

        self.apply("rotate", "fleet")
        self.apply("renew", ".")
        until("the new key has renewed those that drive", lambda: self.cars_yet_to_renew() == ["3"])
        for member in (*self.relays[:2], self.sender, self.viewer):
            self.hand_key_to(member)
            member.reload()
        self.apply("rotate", "fleet", "--finish")
        self.viewer.await_more("frames_received_total", 30)
        self.hand_key_to(self.parked)
        shutil.copy(self.folder / LIST, self.home(self.parked))
        self.hand_key_to(self.down)
        self.end_the_wait()
        until("no car is left", lambda: self.expiring(30) == {})

    def test_a_relay_that_lacks_its_new_key_file_is_named_and_catches_up_once_it_has_it(self) -> None:
        relay = self.relays[1]
        shutil.copy(self.home(relay) / "relay-1.key", self.folder)
        self.sidelink("rotate", "relay", "1")
        self.assertRegex(self.sidelink("apply", expect=1), "site 1: it lacks the city: .*different key")
        self.hand_key_to(relay)
        relay.reload()
        self.apply()
        self.assertIn("revokes relay 1", self.apply("rotate", "relay", "1", "--finish"))
        self.hand_key_to(relay)
        relay.reload()
        self.end_the_wait()

    def test_the_keys_of_all_relays_are_rotated(self) -> None:
        def hand_out_keys() -> None:
            for relay in self.relays:
                self.hand_key_to(relay)
            for relay in self.relays[:2]:
                relay.reload()

        for relay in self.relays:
            shutil.copy(self.home(relay) / f"{relay.name}.key", self.folder)
        self.sidelink("rotate", "relay", "0-2")
        hand_out_keys()
        self.apply()
        for car in self.cars:
            shutil.copy(self.folder / CITY, self.home(car))
        self.apply("rotate", "relay", "0-2", "--finish")
        hand_out_keys()
        self.end_the_wait()

    def test_a_lost_folders_backup_is_given_the_site_that_it_lacks_and_overwrites(self) -> None:
        self.apply()
        backup = self.folder.with_name("backup")
        shutil.copytree(self.folder, backup, ignore=shutil.ignore_patterns("data"))
        add = ("site", "add", "3", "--address", f"127.0.0.1:{free_port()}", "--position", "0.01,0.01")
        self.sidelink(*add)
        added = self.member("relay", 3).start()
        self.sidelink("apply", expect=1)

        self.folder = backup
        self.assertIn("something newer", self.sidelink("apply", expect=2))
        self.sidelink(*add)
        self.hand_key_to(added)
        added.reload()
        self.assertIn("3 of 4 relays", self.sidelink("apply", "--overwrite", expect=1))
        self.end_the_wait()

    def test_a_stolen_relay_gets_new_keys_and_cars_with_the_old_file_use_it(self) -> None:
        relay = self.relays[0]
        self.sidelink("revoke", "relay", "0")
        self.sidelink("rotate", "relay", "0")
        self.hand_key_to(relay)
        shutil.copy(self.folder / CITY, self.home(relay))
        relay.reload()
        self.apply()
        self.end_the_wait()
        until("the cars are at their own site", lambda: relay.metric("cars") > 0)

    def test_members_are_enrolled_and_the_city_is_edited(self) -> None:
        self.apply("enrol", "reader", "1")
        self.sidelink("ledger", "--identity", "reader-1.key")
        (self.folder / "request.csv").write_text(self.sidelink("keygen", "car", "17", "../car.key"))
        self.assertIn("credentials: version 2, new to 2", self.apply("sign", "request.csv"))
        city = self.folder / CITY
        city.write_text(re.sub(r"(?m)^version = \d+", "version = 40", city.read_text()))
        self.apply("sign-city")
        self.end_the_wait()
        self.assertEqual(self.down.metric("city_version"), 40)

    def test_a_site_is_added_and_another_retired(self) -> None:
        self.sidelink("site", "add", "3", "--address", f"127.0.0.1:{free_port()}", "--position", "0.01,0.01")
        self.member("relay", 3).start()
        self.assertIn("3 of 4 relays", self.sidelink("apply", expect=1))
        self.sidelink("site", "retire", "1")
        self.assertIn("site 2: unreachable", self.sidelink("apply", expect=1))
        self.end_the_wait()
        self.relays[1].stop()
        self.sidelink("revoke", "relay", "1")
        self.assertIn("3 of 3 relays", self.sidelink("apply"))

    def test_a_file_that_is_damaged_unsigned_older_or_foreign_changes_nothing(self) -> None:
        older = {name: (self.folder / name).read_text() for name in (CITY, LIST)}
        (self.folder / "settings.toml").write_text("resend = true\n")
        self.sidelink("renew", "--days", "200")
        self.apply("revoke", "car", "4")
        before = self.versions()
        other = self.folder.with_name("other")
        self.sidelink("init", str(other))
        city, members = (self.folder / CITY).read_text(), (self.folder / LIST).read_text()
        for name, text, cause in (
            (CITY, city[: len(city) // 2], CITY),
            (CITY, re.sub(r"(?m)^version = \d+", "version = 40", city), "not signed"),
            (CITY, re.sub(r"# signature:.*\n", "", city), "not signed"),
            (CITY, older[CITY], "something newer"),
            (CITY, (other / CITY).read_text(), "fleet.key"),
            (LIST, members[:-20], "damaged"),
            (LIST, older[LIST], "is older"),
            (LIST, (other / LIST).read_text(), "never signed"),
            ("settings.toml", "resend = 3\n", "resend"),
            ("applied-sites", "x", "damaged"),
            ("fleet.key", (other / "fleet.key").read_text(), "fleet.key"),
        ):
            good = (self.folder / name).read_bytes()
            (self.folder / name).write_text(text)
            self.assertIn(cause, self.sidelink("apply", expect=2))
            (self.folder / name).write_bytes(good)
        self.assertNotIn("new to", self.apply())
        self.assertEqual(self.versions(), before)

    def test_a_backup_whose_version_has_overtaken_the_relays_replaces_no_site_unasked(self) -> None:
        self.apply()
        backup = self.folder.with_name("backup")
        shutil.copytree(self.folder, backup, ignore=shutil.ignore_patterns("data"))
        self.sidelink("site", "add", "3", "--address", f"127.0.0.1:{free_port()}", "--position", "0.01,0.01")
        self.sidelink("apply", expect=1)
        before = self.versions()
        for car in ("4", "5"):
            self.sidelink("revoke", "car", car, "--fleet", str(backup))
        self.sidelink("apply", "--fleet", str(backup), expect=2)
        self.assertEqual(self.versions(), before)

    def test_it_can_be_killed_at_any_time_and_run_again(self) -> None:
        for step in range(12):
            (self.folder / "settings.toml").write_text(f"budget_percent = {step + 1}\n")
            self.sidelink("revoke", "car", str(100 + step))
            with subprocess.Popen([SIDELINK, "apply"], cwd=self.folder, stdout=subprocess.DEVNULL) as command:
                time.sleep(0.002 * 1.5**step)
                command.kill()
        self.apply()
        self.end_the_wait()
        until("it has the last", lambda: self.parked.api("GET", "status")["settings_version"])
        self.parked.stop()
        self.assertEqual(self.parked.start().api("GET", "status")["settings"], {"budget_percent": 12})

    def test_a_relay_counts_only_once_it_has_saved_the_change(self) -> None:
        obstacle = self.home(self.relays[1]) / "data/relay-1/delivered-city"
        obstacle.mkdir()
        self.sidelink("revoke", "car", "4")
        self.assertRegex(self.sidelink("apply", expect=1), "site 1: it has not saved .*delivered-city")
        obstacle.rmdir()
        self.apply()
        self.assertTrue(obstacle.is_file())

    def test_a_relay_on_an_empty_disk_refuses_the_revoked_before_any_delivery_comes(self) -> None:
        self.down.start()
        relay, port = self.relays[0], f"127.0.0.1:{free_port()}"
        stolen = re.sub(r'query = ".*"', f'query = "{port}"', (self.folder / CITY).read_text(), count=1)
        self.sidelink("revoke", "operator", "1")
        self.sidelink("apply")
        relay.stop()
        shutil.rmtree(self.home(relay) / "data")
        relay.config.write_text(f'query_listen = "{port}"\n{relay.config.read_text()}')  # so none comes
        relay.start()
        self.assertIn(port, stolen)
        (self.folder / CITY).write_text(stolen)
        self.assertNotRegex(self.status().stdout, r"\n +0 +(not )?ready")


class NewSite(FleetTest):
    def test_cars_with_a_stale_file_find_the_site_beside_them_and_keep_it(self) -> None:
        sites = self.folder.with_name("sites.csv")
        rows = [f"{site},127.0.0.1:{free_port()},52.5{site},13.4\n" for site in range(3)]
        sites.write_text("id,address,latitude,longitude\n" + "".join(rows))
        self.sidelink("init", str(self.folder), "--sites", str(sites), "--cars", "2", "--radio", "lo")
        shutil.copy(self.folder / CITY, self.folder / "stale.toml")
        self.start_relays()
        self.sidelink("apply")
        backup = self.folder.with_name("backup")
        shutil.copytree(self.folder, backup, ignore=shutil.ignore_patterns("data"))
        self.sidelink("site", "add", "3", "--address", f"127.0.0.1:{free_port()}", "--position", "48.85,2.35")
        self.member("relay", 3).start()
        self.sidelink("apply")

        self.direct = {car: f"127.0.0.1:{free_port()}" for car in (1, 2)}
        cars = [self.loopback_car(1, GENERATED), self.loopback_car(2, watching(1))]
        for car in cars:
            car.config.write_text(car.config.read_text().replace(CITY, "stale.toml"))
            car.start().api("PUT", "position", latitude=48.85, longitude=2.35)
        until("both use the new site", lambda: all(car.api("GET", "status")["site"] == 3 for car in cars))
        for car in cars:
            car.stop()
        cars[0].start().api("PUT", "position", latitude=48.85, longitude=2.35)
        self.assertEqual(cars[0].api("GET", "status")["site"], 3)

        overwrite = ("apply", "--overwrite", "--fleet", str(backup))
        self.assertIn("site 3 at", self.sidelink(*overwrite, expect=2))
        self.sidelink("site", "retire", "3")
        self.assertIn("4 of 4 relays", self.sidelink("apply"))
        self.assertIn("site 3 at", self.sidelink(*overwrite, expect=2))  # it may still hold shards
        self.sidelink("revoke", "relay", "3")
        self.sidelink("apply")
        self.assertIn("3 of 3 relays", self.sidelink(*overwrite))
