"""Real relays that come and go while cars drive. In the end each car's bill must be just what it counted."""

import json
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable
from typing import Any

from fleet import GENERATED, SIDELINK, FleetTest, Member, free_port, until, watching


class ChangingFleet(FleetTest):
    def list_sites(self, sites: Iterable[int]) -> str:
        lines = []
        for site in sites:
            port = self.ports.setdefault(site, free_port())
            lines.append(f"{site},127.0.0.1:{port},{site // 15 / 100},{site % 15 / 100}")
        path = self.folder.with_name("sites.csv")
        path.write_text("\n".join(["id,address,latitude,longitude", *lines, ""]))
        return str(path)

    def found(self, sites: int, cars: int, settings: str = "") -> None:
        self.settings = settings
        self.ports: dict[int, int] = {}
        self.running: dict[int, Member] = {}
        self.cars: dict[int, Member] = {}
        self.sidelink("init", str(self.folder), "--cars", str(cars), "--sites", self.list_sites(range(sites)))
        self.start_sites(range(sites))
        self.settle()

    def start_sites(self, sites: Iterable[int]) -> None:
        self.running |= {site: self.member("relay", site, self.settings).start() for site in sites}

    def drive_at(self, site: int) -> None:
        """Starts the next two cars."""
        sender = len(self.cars) + 1
        self.direct = {car: f"127.0.0.1:{free_port()}" for car in (sender, sender + 1)}
        for car, tables in (sender, GENERATED), (sender + 1, watching(sender)):
            self.cars[car] = self.loopback_car(car, tables, f"site = {site}").start()
        self.cars[sender + 1].await_more("cellular_bytes_total", 1000)

    def destroy(self, site: int) -> None:
        self.running.pop(site).stop(signal.SIGKILL)
        shutil.rmtree(self.folder / "data" / f"relay-{site}")

    def change_to(self, sites: Iterable[int]) -> None:
        known = set(self.ports)
        self.sidelink("site", "set", self.list_sites(sites))
        old = list(self.running.values())
        self.start_sites(sorted(set(self.ports) - known))
        self.began = time.monotonic()
        for relay in old:
            relay.send(signal.SIGHUP)
        for relay in old:
            until("it has reloaded", lambda: "] reloaded" in relay.log.read_text())

    def ask(self, *words: str) -> tuple[bool, Any]:
        done = subprocess.run([SIDELINK, *words, "--format=json"], cwd=self.folder, capture_output=True)
        return done.returncode == 0, json.loads(done.stdout or "null")

    def settle(self) -> None:
        """Waits until each shard has all its homes among the listed relays that run."""
        def settled() -> bool:
            relays = [each for each in self.ask("status")[1] if each["site"] in self.running]
            homes = sum(each.get("shards_caught_up", 0) for each in relays)
            return all(each["state"] == "ready" for each in relays) and homes == 256 * min(5, len(relays))

        until("every shard has its homes", settled)

    def bills(self) -> dict[int, int] | None:
        sure, bill = self.ask("ledger", "--by", "car")
        return {row["car"]: row["bytes"] for row in bill["rows"]} if sure else None

    def expect_exact_bills(self) -> int:
        for car in self.cars.values():
            car.await_more("cellular_bytes_total", 2000)
        for number, car in self.cars.items():
            car.api("DELETE", "streaming" if number % 2 else f"watching/{number - 1}")

        def counted() -> dict[int, int]:
            return {number: int(car.metric("cellular_bytes_total")) for number, car in self.cars.items()}

        try:
            until("the bills are exact", lambda: self.bills() == counted())
        finally:
            print("billed", self.bills(), "and counted", counted())
        return sum(counted().values())
