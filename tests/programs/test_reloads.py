"""What a relay does with old, edited and refused files, and what `status` then says."""

import os
import re
import shutil
import signal
import time

from fleet import GENERATED, FleetTest, Member, until, watching


class Reloads(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.found_city(cars=2)
        self.city = self.folder / "city.toml"
        self.first_city = self.city.read_text()
        (self.folder / "stale.toml").write_text(self.first_city)

    def deliver(self, outcome: str = "reloaded") -> None:
        for relay in self.relays:
            relay.reload(outcome)

    def relay_whose_disk_hangs(self) -> Member:
        self.start_relays()
        relay = self.relays[0]
        relay.stop()
        relay.let_hang(self.folder)
        until("it is ready again", relay.start().ready)
        (self.folder / "disk").touch()
        return relay

    def test_an_older_copy_of_the_city_file_undoes_no_revocation(self) -> None:
        self.start_relays()
        self.sidelink("enrol", "operator", "2")
        thief = ("ledger", "--city", "stale.toml", "--identity", "operator-2.key")
        self.sidelink(*thief)
        self.sidelink("revoke", "operator", "2")
        self.deliver()
        self.city.write_text(self.first_city.replace("version = 1", "version = 2"))
        self.deliver("not reloaded")
        self.sidelink(*thief, expect=1)
        for relay in self.relays:
            relay.stop()
            until("it is ready again", relay.start().ready)
        self.sidelink(*thief, expect=1)
        self.assertIn("a newer city file than yours", self.sidelink("status", expect=1))
        self.city.write_text(self.first_city)
        self.relays[0].stop()
        self.relays[0].start().reload("not reloaded")
        shutil.copy(self.folder / "data/relay-0/city-in-use.toml", self.city)
        self.relays[0].reload()
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))
        self.sidelink("status")

    def test_a_revocation_that_is_made_in_an_older_copy_holds_at_once_and_undoes_none(self) -> None:
        def assert_both_are_out() -> None:
            self.sidelink("ledger", "--city", "stale.toml")
            for key in "operator-2.key", "operator-3.key":
                self.sidelink("ledger", "--city", "stale.toml", "--identity", key, expect=1)

        self.start_relays()
        self.sidelink("enrol", "operator", "2-3")
        self.sidelink("revoke", "operator", "2")
        self.deliver()
        self.city.write_text(self.first_city)
        self.sidelink("revoke", "operator", "3")
        self.deliver("not reloaded")
        assert_both_are_out()
        for relay in self.relays:
            relay.stop()
            until("it is ready again", relay.start().ready)
        self.assertIn("a newer city file than yours", self.sidelink("status", expect=1))
        shutil.copy(self.folder / "data/relay-0/city-in-use.toml", self.city)
        self.sidelink("revoke", "operator", "3")
        self.deliver()
        self.sidelink("status")
        assert_both_are_out()

    def test_a_reload_that_is_refused_still_brings_its_revocations(self) -> None:
        self.start_relays()
        self.loopback_car(1, GENERATED, "site = 0").start()
        viewer = self.loopback_car(2, watching(1), "site = 0").start()
        until("it has a path", lambda: viewer.api("GET", "status")["path"] == "working")
        self.sidelink("revoke", "car", "2")
        (self.folder / "credentials.csv").write_text("role,credential\ncar,damaged\n")
        self.deliver("not reloaded")
        until("its seat ends", lambda: any(relay.metric("sessions_revoked_total") for relay in self.relays))

        def has_lost_the_picture() -> bool:
            before = viewer.metric("frames_received_total")
            time.sleep(1)
            return viewer.metric("frames_received_total") == before

        until("the viewer has no picture", has_lost_the_picture)

    def test_the_viewer_of_a_thin_stream_drops_a_revoked_sender(self) -> None:
        self.start_relays()
        self.loopback_car(1, '[video]\nsource = "generated"\nbitrate_mbps = 0.3\nautostart = true\n',
                          "site = 0").start()
        viewer = self.loopback_car(2, watching(1), "site = 0").start()
        until("the stream is thin", lambda: viewer.api("GET", "status")["path"] == "thin")
        self.sidelink("revoke", "car", "1")
        self.deliver()
        until("it has left the stream", lambda: viewer.api("GET", "status")["path"] == "idle")
        viewer.await_more("unauthentic_total", 2)
        self.assertEqual(self.relays[0].metric("streams"), 0)

    def test_a_relay_whose_data_disk_hangs_takes_one_revocation_after_another(self) -> None:
        self.sidelink("enrol", "operator", "2")
        relay = self.relay_whose_disk_hangs()
        for member in ("car", "1"), ("car", "2"), ("operator", "2"):
            self.sidelink("revoke", *member)
            relay.reload()
        (self.folder / "disk").unlink()
        kept = self.folder / "data/relay-0/city-in-use.toml"
        until("its copy catches up", lambda: kept.exists() and kept.read_text() == self.city.read_text())

    def test_such_a_relay_still_stops_in_time(self) -> None:
        relay = self.relay_whose_disk_hangs()
        self.sidelink("revoke", "car", "1")
        relay.reload()
        began = time.monotonic()
        self.assertEqual(relay.stop(), 0)
        self.assertLess(time.monotonic() - began, 5 + 2)  # with slack for a busy machine

    def test_a_car_reloads_while_a_second_try_to_read_its_renewal_hangs(self) -> None:
        (self.folder / "data/car-1/renewal").mkdir(parents=True)
        car = self.loopback_car(1, "", "site = 0")
        car.let_hang(self.folder)
        car.start()
        until("the first try has failed", lambda: "it will be read again" in car.log.read_text())
        (self.folder / "reads").touch()
        time.sleep(2.5)  # it tries each second
        car.reload()
        (self.folder / "reads").unlink()

    def test_status_fails_unless_the_relays_have_the_very_same_file(self) -> None:
        self.start_relays()
        self.sidelink("status")
        self.city.write_text(re.sub(r"(?m)^id = \d+$", '\\g<0>\ndomain = "north"', self.first_city))
        self.assertIn("a different city file of the same version", self.sidelink("status", expect=1))
        self.city.write_text(self.first_city)
        self.sidelink("revoke", "car", "2")
        self.deliver()
        self.assertIn("newer city file", self.sidelink("status", "--city", "stale.toml", expect=1))

    def test_a_finished_rotation_ends_the_old_key_without_a_restart(self) -> None:
        def attaches() -> float:
            return sum(relay.metric("attaches_total") for relay in self.relays)

        self.start_relays()
        car = self.loopback_car(1, GENERATED, "site = 0").start()
        self.loopback_car(2, watching(1), "site = 0").start()
        self.sidelink("rotate", "relay", "0-2")
        self.deliver()
        until("the old key works", lambda: car.api("GET", "status")["path"] == "working")
        self.sidelink("rotate", "relay", "0-2", "--finish")
        self.deliver()
        before = attaches()
        for relay in self.relays:
            relay.await_more("unauthentic_total", 2)
        self.assertEqual(attaches(), before)
        car.reload()
        until("the new key works", lambda: attaches() > before)

    def test_signals_that_come_during_a_reload_ask_for_one_more(self) -> None:
        relay = self.member("relay", 0).start()
        listed = self.folder / "credentials.csv"
        kept = listed.rename(self.folder / "kept.csv")
        os.mkfifo(listed)
        relay.send(signal.SIGHUP)
        with listed.open("w") as slow:
            kept.rename(listed)
            for _ in range(20):
                relay.send(signal.SIGHUP)
                relay.ready()  # which its loop answers only after it has taken the signal
            slow.write(listed.read_text())
        until("it has reloaded", lambda: relay.log.read_text().count("] reloaded") >= 2)
        time.sleep(1)
        self.assertEqual(relay.log.read_text().count("] reloaded"), 2)

    def test_a_car_starts_though_the_site_in_its_config_has_been_retired(self) -> None:
        car = self.loopback_car(1, "", "site = 2").start()
        car.stop()
        self.sidelink("site", "retire", "2")
        self.assertTrue(car.start().ready())
        until("it says so", lambda: "has no site 2; the car chooses another" in car.log.read_text())
