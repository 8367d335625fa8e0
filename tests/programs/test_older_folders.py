"""A fleet's folder, or a relay's, is older than what has been applied."""

import shutil
import time

from applied_fleet import AppliedFleet
from fleet import until
from homes import CITY, LIST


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

    def test_one_that_has_counted_past_the_relays_undoes_no_domain(self) -> None:
        city = self.folder / CITY
        newer = city.read_text().replace("\nversion = 2", "\nversion = 3")
        city.write_text(newer.replace("\nid = 0\n", '\nid = 0\ndomain = "north"\n'))
        self.sidelink("sign-city")
        self.sidelink("apply")
        for car in "12":
            self.sidelink("revoke", "car", car, "--fleet", str(self.backup))
        self.assertIn("something newer", self.sidelink("apply", "--fleet", str(self.backup), expect=2))
        for words in ("apply", "--overwrite"), ("revoke", "car", "3"), ("apply",):
            self.sidelink(*words, "--fleet", str(self.backup))

    def test_one_that_hears_only_a_stale_relay_undoes_no_domain_at_the_others(self) -> None:
        stale, *others = self.relays
        stale.stop(9)
        city = self.folder / CITY
        newer = city.read_text().replace("\nversion = 2", "\nversion = 3")
        city.write_text(newer.replace("\nid = 0\n", '\nid = 0\ndomain = "north"\n'))
        self.sidelink("sign-city")
        self.sidelink("apply", expect=1)
        for relay in others:
            relay.stop(9)
        stale.start()
        for words in ("revoke", "car", "1"), ("revoke", "car", "2"):
            self.sidelink(*words, "--fleet", str(self.backup))
        self.sidelink("apply", "--fleet", str(self.backup), expect=1)
        for relay in others:
            relay.start()
        for relay in others:
            until("it refuses that city", lambda: "never had the sites" in relay.log.read_text())
        self.await_status(1)
        self.sidelink("apply", "--overwrite")
        self.await_status()
        in_use = next(self.home(stale).rglob("city-in-use.toml"))
        until("it has the domain", lambda: '"north"' in in_use.read_text())

    def test_a_relay_that_refuses_its_city_takes_nothing_else_of_it(self) -> None:
        stale, *others = self.relays
        stale.stop(9)
        city = self.folder / CITY
        newer = city.read_text().replace("\nversion = 2", "\nversion = 3")
        city.write_text(newer.replace("\nid = 0\n", '\nid = 0\ndomain = "north"\n'))
        self.sidelink("sign-city")
        self.sidelink("apply", expect=1)
        for relay in others:
            relay.stop(9)
        stale.start()
        (self.backup / "settings.toml").write_text("repair = false\n")
        for words in ("rotate", "relay", "1"), ("revoke", "car", "2"):
            self.sidelink(*words, "--fleet", str(self.backup))
        self.sidelink("apply", "--fleet", str(self.backup), expect=1)
        for relay in others:
            relay.start()
        for relay in others:
            until("it refuses that city", lambda: "never had the sites" in relay.log.read_text())
        time.sleep(1)  # the rest would follow in the same visit
        for relay in others:
            self.assertNotRegex(relay.log.read_text(), "took .*(settings|2 of the (sites|credentials))")
        shutil.copy(self.backup / "relay-1.key", self.home(others[0]))
        others[0].reload()
        self.sidelink("apply", "--overwrite")
        self.await_status()

    def test_a_relay_whose_city_file_is_later_than_any_delivery_gets_the_rest(self) -> None:
        (self.folder / "settings.toml").write_text("resend = true\n")
        self.sidelink("apply")
        self.sidelink("revoke", "car", "2")
        relay = self.relays[0]
        relay.stop(9)
        for path in list(self.home(relay).rglob("delivered-*")):
            path.unlink()
        shutil.copy(self.folder / CITY, self.home(relay))
        relay.start()
        until("it has the settings again", lambda: any(self.home(relay).rglob("delivered-settings")))

    def test_overwriting_takes_in_the_members_and_renewals_since(self) -> None:
        for name in "first", "second":
            (self.thief / f"{name}.csv").write_text(self.sidelink("keygen", "car", "8", f"../{name}.key"))
        for words in ("enrol", "car", "9"), ("sign", "../thief/first.csv"), ("renew", "--days", "120"):
            self.sidelink(*words)
        self.sidelink("apply")
        lost = (self.folder / LIST).read_text().splitlines()
        self.folder = self.backup
        self.sidelink("sign", "../thief/second.csv")
        self.assertIn("car 8, car 9", self.sidelink("apply", "--overwrite"))
        kept = (self.folder / LIST).read_text().splitlines()
        self.assertEqual([line[:6] for line in set(lost) - set(kept)], ["car,8,"])
        for words in ("enrol", "car", "10"), ("apply",), ("revoke", "car", "8"):
            self.sidelink(*words)
        self.assertIn("these keys were revoked", self.sidelink("sign", "../thief/first.csv", expect=2))

    def test_status_fails_if_every_relay_has_lost_what_was_applied(self) -> None:
        (self.folder / "settings.toml").write_text("resend = true\n")
        self.sidelink("apply")
        for relay in self.relays:
            relay.stop(9)
            next(self.home(relay).rglob("delivered-settings")).unlink()
        for relay in self.relays:
            relay.start()
        self.await_status(1, "lacks version 1 of the settings")
        self.sidelink("apply")
        self.await_status()

    def test_two_settings_of_one_version_fail_status_until_one_overwrites(self) -> None:
        for folder, absent in (self.folder, self.relays[2:]), (self.backup, self.relays[:2]):
            for relay in absent:
                relay.stop(9)
            if folder == self.backup:
                self.relays[2].start()
            (folder / "settings.toml").write_text(f"budget_percent = {len(absent)}\n")
            self.sidelink("apply", "--fleet", str(folder), expect=1)
        for relay in self.relays[:2]:
            relay.start()
        self.await_status(1, "two folders have each made a version 1 of the settings")
        self.sidelink("apply", expect=2)
        self.sidelink("apply", "--overwrite")
        self.await_status()

    def test_a_rotated_relay_starts_without_its_data_folder(self) -> None:
        relay = self.relays[2]
        self.sidelink("rotate", "fleet")
        self.sidelink("apply")
        self.rotate_relays()
        shutil.copy(self.folder / "relay-2.key", self.home(relay))
        self.await_status()
        relay.stop()
        shutil.rmtree(self.home(relay) / "data")
        for peer in self.relays[:2]:
            peer.stop()
        self.assertRegex(self.sidelink("relay", str(relay.config), expect=2), "the newest city file$")
        for each in self.relays:
            each.start()
        self.await_status()
