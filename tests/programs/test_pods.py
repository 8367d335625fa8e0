"""Relays as Kubernetes runs them: no config file, settings in the environment, and files that are swapped."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from fleet import GENERATED, FleetTest, Member, free_port, until, watching

BALANCER = Path(__file__).with_name("balancer.py")
QUIET_S = 3  # longer than a relay takes to notice a change


class Pods(FleetTest):
    def setUp(self) -> None:
        super().setUp()
        self.addresses = [f"127.0.0.1:{free_port()}" for _ in range(3)]
        self.found_city(2, self.addresses)
        self.mounts = 0

    def mount(self, city: str | None = None) -> Path:
        """Lays the files out as a volume does: links through `..data`, which one rename replaces."""
        self.mounts += 1
        volume = self.folder.parent / "volume"
        version = volume / f"..{self.mounts}"
        version.mkdir(parents=True)
        for name in "city.toml", "relay-0.key", "relay-1.key", "relay-2.key":
            shutil.copy(self.folder / name, version)
            if not (volume / name).is_symlink():
                (volume / name).symlink_to(f"..data/{name}")
        if city is not None:
            (version / "city.toml").write_text(city)
        (volume / "..next").symlink_to(version.name)
        (volume / "..next").rename(volume / "..data")
        return volume

    def start_pods(self) -> None:
        """Each is behind a balancer, and writes to the others from an address that the city does not have."""
        volume = self.mount()
        for site, address in enumerate(self.addresses):
            own = f"127.0.0.{site + 2}:{free_port()}"
            balancer = subprocess.Popen([sys.executable, BALANCER, address, own])
            self.addCleanup(self.enterContext(balancer).kill)
            pod = self.member("relay", site)
            pod.arguments = ["--data", str(self.folder.parent / f"disk-{site}")]
            pod.prefix = ["env", f"SIDELINK_SITE={site}", f"SIDELINK_CITY={volume}/city.toml",
                          f"SIDELINK_LISTEN={own}", f"SIDELINK_HTTP={pod.http}",
                          "SIDELINK_DATA=/proc/overruled"]
            self.relays.append(pod.start())
        until("the relays are ready", lambda: all(relay.ready() for relay in self.relays))

    @staticmethod
    def logged(relay: Member, outcome: str) -> int:
        return relay.log.read_text().count(f"] {outcome}")

    def test_cars_are_served_and_billed(self) -> None:
        self.start_pods()
        self.loopback_car(1, GENERATED).start()
        self.loopback_car(2, watching(1)).start()
        until("the receiver is billed", lambda: self.billed("--car", "2"))
        self.sidelink("status")

    def test_a_revocation_in_a_swapped_volume_holds_with_no_signal(self) -> None:
        self.start_pods()
        self.sidelink("enrol", "operator", "2")
        shutil.copy(self.folder / "city.toml", self.folder / "stale.toml")
        thief = ("ledger", "--city", "stale.toml", "--identity", "operator-2.key")
        self.sidelink(*thief)
        self.sidelink("revoke", "operator", "2")
        self.mount()
        until("all have reloaded", lambda: all(self.logged(relay, "reloaded") for relay in self.relays))
        self.sidelink(*thief, expect=1)

    def test_a_damaged_file_is_refused_once_and_a_mended_one_is_taken(self) -> None:
        self.start_pods()
        relay = self.relays[0]
        self.mount(city="format = ")
        until("it is refused", lambda: self.logged(relay, "not reloaded"))
        time.sleep(QUIET_S)
        self.assertEqual(self.logged(relay, "not reloaded"), 1)
        self.assertTrue(relay.ready())
        self.mount()
        until("it is taken", lambda: self.logged(relay, "reloaded"))

    def test_another_fleets_key_beside_the_city_file_does_not_end_the_watch(self) -> None:
        other = self.folder.with_name("other")
        self.sidelink("init", str(other), "--sites", "1", "--cars", "0")
        shutil.copy(other / "fleet.key", self.mount())
        self.start_pods()
        self.sidelink("revoke", "car", "2")
        self.mount()
        until("all have reloaded", lambda: all(self.logged(relay, "reloaded") for relay in self.relays))

    def test_a_change_in_the_fleets_own_folder_waits_to_be_applied(self) -> None:
        self.start_relays()
        self.sidelink("revoke", "car", "2")
        time.sleep(QUIET_S)
        self.assertIn("revokes car 2", self.sidelink("apply"))

    def test_an_option_overrules_the_file_and_a_bad_one_is_named(self) -> None:
        for words, cause in (
            ((), "needs --config, or else --city, --data, and --site or --identity"),
            (("--city", "city.toml", "--site", "1"), "needs --config"),
            (("--city", "city.toml", "--data", "d", "--site", "7"), "relay-7.key"),
            (("relay-0.toml", "--site", "-1"), "--site"),
            (("relay-0.toml", "--site", "1"), "is the key of site 0, and --site or SIDELINK_SITE says 1"),
            (("relay-0.toml", "--listen", "here"), "--listen or SIDELINK_LISTEN: "),
            (("relay-0.toml", "--query-listen", "127.0.0.1:0"), "SIDELINK_QUERY_LISTEN: needs a port"),
            (("relay-0.toml", "--city", "other.toml"), str(self.folder / "other.toml")),
        ):
            with self.subTest(words):
                self.assertIn(cause, self.sidelink("relay", *words, expect=2))
