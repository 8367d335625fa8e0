"""Real relays that are replaced, doubled, cut off or missing, and what the ledger says meanwhile."""

import json
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Collection, Sequence
from pathlib import Path

from fleet import GENERATED, SIDELINK, FleetTest, Member, free_port, until, watching


class ReplicaTest(FleetTest):
    """Each relay has its own city file. One that gives a peer a deaf address cuts the backhaul."""

    def found(self, sites: int) -> None:
        self.addresses = [f"127.0.0.1:{free_port()}" for _ in range(sites)]
        self.found_city(cars=2, addresses=self.addresses)
        self.city = (self.folder / "city.toml").read_text()
        self.version = 1
        self.frozen: Member | None = None
        self.relays = [self.relay(site, f"relay-{site}") for site in range(sites)]
        self.rewire()
        for relay in self.relays:
            relay.start()
        self.await_ready(self.relays)

    def relay(self, site: int, name: str, settings: str = "") -> Member:
        relay = self.member("relay", site)
        relay.config, relay.log = self.folder / f"{name}.config.toml", self.folder / f"{name}.log"
        relay.config.write_text(
            f'city = "city-{site}.toml"\nidentity = "relay-{site}.key"\ndata = "data/{name}"\n'
            f'http = "{relay.http}"\n{settings}\n'
        )
        return relay

    def write_city(self, name: str, deaf: Collection[int], moved: str) -> Path:
        text = re.sub(r"^version = \d+", f"version = {self.version}", self.city, flags=re.M)
        for site in deaf:
            unread = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
            unread.bind(("127.0.0.1", free_port()))
            text = text.replace(self.addresses[site], f"127.0.0.1:{unread.getsockname()[1]}")
        (self.folder / name).write_text(text.replace(self.addresses[0], moved or self.addresses[0]))
        return self.folder / name

    def rewire(self, cut: Collection[int] = (), moved: str = "") -> None:
        """Cuts those sites off from all others. `moved` is where site 0 is now."""
        self.version += 1
        self.write_city("city.toml", (), "")
        for site, relay in enumerate(self.relays):
            others = set(range(len(self.relays))) - {site}
            self.write_city(f"city-{site}.toml", others if site in cut else cut, moved)
            if relay.process and relay.process.poll() is None and relay is not self.frozen:
                relay.send(signal.SIGHUP)
                until("it has reloaded", lambda: relay.metric("city_version") == self.version)

    def await_ready(self, relays: list[Member]) -> None:
        until("the relays are ready", lambda: all(relay.ready() for relay in relays))

    def total(self, without: Collection[int] = (), moved: str = "", only: Sequence[str] = ()) -> int | None:
        """None if the ledger cannot be sure."""
        city = self.write_city("city-operator.toml", without, moved)
        command = [str(SIDELINK), "ledger", "--city", str(city), "--format", "csv", *only]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=120)
        self.assertIn(done.returncode, (0, 1), done.stderr)
        rows = [line.split(",") for line in done.stdout.splitlines()]
        return None if done.returncode else sum(int(row[rows[0].index("bytes")]) for row in rows[1:])

    def start_cars(self) -> list[Member]:
        """At site 1."""
        tables = {1: GENERATED, 2: watching(1)}
        return [self.loopback_car(car, table, "site = 1").start() for car, table in tables.items()]

    def status(self) -> str:
        return subprocess.run([SIDELINK, "status"], cwd=self.folder, capture_output=True, text=True).stdout

    def test_a_replaced_process_that_wakes_is_not_believed_until_it_has_caught_up(self) -> None:
        self.found(5)
        old, moved = self.relays[0], f"127.0.0.1:{free_port()}"
        self.frozen = old
        old.send(signal.SIGSTOP)
        self.rewire(moved=moved)
        self.relays[0] = self.relay(0, "replacement").start()
        self.await_ready(self.relays)
        self.rewire(cut={3, 4}, moved=moved)
        cars = self.start_cars()
        until("the cars are billed", lambda: (self.total({3, 4}, moved) or 0) > 5000)
        for car in cars:
            car.stop()
        total = self.total({3, 4}, moved)
        self.relays[0].stop(signal.SIGKILL)

        self.relays[0], self.frozen = old, None
        old.send(signal.SIGCONT)
        self.assertIsNone(self.total(without={1, 2}))
        self.rewire()
        until("it says so", lambda: "another process has run as site 0" in old.log.read_text())
        self.assertGreaterEqual(until("the ledger is sure", lambda: self.total(without={1, 2})), total)
        self.assertEqual(old.metric("ledger_superseded_total"), 1)

    def test_twins_are_named_in_the_log_the_status_and_the_metrics(self) -> None:
        self.found(3)
        elsewhere = f"127.0.0.1:{free_port()}"
        twin = self.relay(0, "twin", f'listen = "{elsewhere}"\nquery_listen = "{elsewhere}"').start()
        alarm = "two live relays have the identity of site 0"
        until("a peer logs it", lambda: alarm in self.relays[1].log.read_text())
        self.assertEqual(self.relays[1].metric('twins{site="0"}'), 1)
        status = self.sidelink("status", expect=1)
        for words in (f"site 0: {alarm}", elsewhere, self.addresses[0]):
            self.assertIn(words, status)
        twin.stop(signal.SIGKILL)
        until("the alarm has ended", lambda: alarm not in self.status())

    def test_a_total_that_only_a_cut_off_relay_held_outlives_that_relay(self) -> None:
        self.found(3)
        cars = self.start_cars()
        until("the cars are billed", self.total)
        self.rewire(cut={0, 1, 2})
        time.sleep(3)
        for car in cars:
            car.stop(signal.SIGKILL)
        first = self.total(without={2}, only=["--site", "1"])
        self.relays[1].stop(signal.SIGKILL)
        second = self.total(only=["--site", "1"])
        assert first and second
        self.assertGreaterEqual(second, first)

    def restart_all_but_the_last(self, sites: int) -> int:
        self.found(sites)
        cars = self.start_cars()
        total: int = until("the cars are billed", self.total)
        for member in cars + self.relays:
            member.stop(signal.SIGKILL)
        for relay in self.relays[:-1]:
            relay.start()
        return total

    def test_four_relays_recover_alone_without_one(self) -> None:
        total = self.restart_all_but_the_last(4)
        self.assertGreaterEqual(until("the ledger is sure", self.total), total)

    def test_five_relays_name_the_missing_one_and_the_command_that_does_without_it(self) -> None:
        total = self.restart_all_but_the_last(5)
        advice = until("status advises", lambda: re.search(r"^  sidelink (.*)$", self.status(), re.M))
        self.assertIn("cannot be sure without site 4", advice.string)
        self.assertIsNone(self.total())
        self.assertIn("site 3 is running", self.sidelink("recover", "--without", "3", expect=2))
        self.assertIn("has no site 9", self.sidelink("recover", "--without", "9", expect=2))
        self.sidelink(*advice[1].split())
        self.assertGreaterEqual(self.total() or 0, total)
        self.await_ready([self.relays[4].start()])
        self.sidelink("status")

    def test_three_emptied_disks_put_every_bill_in_doubt_but_that_of_a_day_closed_before(self) -> None:
        self.found(5)
        yesterday = time.strftime("%F", time.gmtime(time.time() - 86400))
        self.sidelink("ledger", "close", yesterday)
        self.sidelink("ledger", "backup", "backup.db")
        closed_at = int(time.time())
        until("a second has passed", lambda: int(time.time()) > closed_at + 1)
        for site in range(3):
            self.relays[site].stop(signal.SIGKILL)
            shutil.rmtree(self.folder / f"data/relay-{site}")
            self.sidelink("ledger", "restore", "backup.db", f"--site={site}", f"--data=data/relay-{site}")
        self.await_ready([relay.start() for relay in self.relays[:3]])
        bill = json.loads(self.sidelink("ledger", "--format", "json", expect=1))
        self.assertIn("lost than the ledger covers (site 0, site 1, site 2)", bill["warning"])
        self.assertNotIn("warning", self.sidelink("ledger", "--day", yesterday, "--format", "json"))

    def test_recovery_past_the_cover_must_be_accepted_and_returning_disks_make_it_up(self) -> None:
        self.found(5)
        for relay in self.relays[3:]:
            relay.stop(signal.SIGKILL)
        cars = self.start_cars()
        until("the cars are billed", self.total)
        for car in cars:
            car.stop()
        total = self.total()
        for relay in self.relays[:3]:
            relay.stop(signal.SIGKILL)
        shutil.rmtree(self.folder / "data/relay-0")
        for site in (0, 3, 4):
            self.relays[site].start()
        until("status warns", lambda: "Keep those disks" in self.status())
        self.assertNotIn("recover", self.status())
        self.sidelink("recover", "--without", "1,2", expect=1)
        self.assertIsNone(self.total())

        self.sidelink("recover", "--without", "1,2", "--accept-loss")
        today = time.strftime("%F", time.gmtime())
        statement = json.loads(self.sidelink("ledger", "close", today, "--early", "--format=json", expect=1))
        self.assertEqual(statement["total"]["bytes"], 0)
        self.assertIn("loss was accepted (site 1", statement["warning"])
        self.await_ready([relay.start() for relay in self.relays[1:3]])
        until("the doubt has ended", self.total)
        bill = json.loads(self.sidelink("ledger", "--format", "json"))
        self.assertGreaterEqual(bill["total"]["bytes"], total or 1)
        self.assertEqual(bill["total"]["adjustment_bytes"], bill["total"]["bytes"])
        self.assertNotIn("warning", bill)
        archived = self.sidelink("ledger", "--backup", f"archive/{today}.db", "--format", "json", expect=1)
        self.assertIn("loss was accepted", archived)

    def test_the_lab_runs_a_replacement_and_a_twin_as_real_processes(self) -> None:
        self.folder.mkdir()
        (self.folder / "second.toml").write_text(
            "duration_s = 12\ncity.sites = 5\nconvoys = [{count = 1, sites = [1]}]\n"
            'events = [{at_s = 1, do = "replace", site = 0, for_s = 2},\n'
            '          {at_s = 5, do = "twin", site = 2, for_s = 3}]\n'
        )
        subprocess.run([SIDELINK, "run", "second.toml", "--out", "out"], cwd=self.folder, timeout=120)
        summary = json.loads((self.folder / "out/summary.json").read_text())
        self.assertEqual(summary["violations"]["ledger"], 0)
        counters = json.loads((self.folder / "out/counters.json").read_text())
        self.assertGreaterEqual(counters["relay.ledger_superseded"], 2)

    def test_idle_connections_to_the_query_port_keep_nobody_out(self) -> None:
        self.found(3)
        host, port = self.addresses[0].split(":")
        for _ in range(300):
            self.enterContext(socket.create_connection((host, int(port))))
        self.sidelink("status")
