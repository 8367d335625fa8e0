"""A city of real relays whose backhaul a test can cut."""

import re
import signal
import socket
import subprocess
import time
from collections.abc import Collection, Sequence
from pathlib import Path

from fleet import GENERATED, SIDELINK, FleetTest, Member, free_port, until, watching


class ReplicaCity(FleetTest):
    """Each relay has its own city file. One that gives a peer a deaf address cuts the backhaul."""

    def found(self, sites: int, program: Sequence[str] = ()) -> None:
        self.addresses = [f"127.0.0.1:{free_port()}" for _ in range(sites)]
        self.found_city(cars=2, addresses=self.addresses)
        self.city = (self.folder / "city.toml").read_text()
        self.version = 1
        self.frozen: Member | None = None
        self.relays = [self.relay(site, f"relay-{site}") for site in range(sites)]
        self.rewire()
        for relay in self.relays:
            relay.program = list(program) or relay.program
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

    def await_sure(self, *only: str) -> None:
        """Homes copy a returned disk in rounds of 10 s."""
        deadline = time.monotonic() + 150
        command = [str(SIDELINK), "ledger", *only]
        while (done := subprocess.run(command, cwd=self.folder, capture_output=True, text=True)).returncode:
            self.assertLess(time.monotonic(), deadline, done.stderr)
            time.sleep(2)
