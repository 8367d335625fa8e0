"""Real relays that are a continent apart, on one machine. It needs a network namespace of its own."""

import json
import os
import re
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import IO, Any

# What real cars send to the ledger, with few repairs, so that the ledger's part shows.
TRAFFIC = "--rounds-per-s=1.39 --report-share=0.86 --feedback-per-s=0.1 --repairs-per-s=0.3".split()
CARS_PER_STREAM = 4


class FarFleet:
    def __init__(self, folder: Path, program: Path, tools: Path, sites: int, per_metro: int,
                 settings: str, link: list[str]) -> None:
        self.folder, self.program, self.tools, self.sites = folder, program, tools, sites
        self.per_metro = per_metro
        self.relays: dict[int, subprocess.Popen[bytes]] = {}
        self.loads: list[subprocess.Popen[bytes]] = []
        self.udp_bytes = (time.monotonic(), 0)
        if not folder.exists():
            self._found(settings)
        self.line = subprocess.Popen([tools / "delay_line", f"--sites-per-metro={per_metro}", *link],
                                     stdout=subprocess.PIPE)
        assert self.line.stdout and self.line.stdout.readline()
        threading.Thread(target=self._follow_line, args=[self.line.stdout], daemon=True).start()
        for words in ("link set lo up", "addr add 10.8.0.1/32 dev wan", "link set wan txqueuelen 20000 up",
                      "route add 10.9.0.1/32 dev wan src 10.8.0.1"):
            subprocess.run(["ip", *words.split()], check=True)

    def _found(self, settings: str) -> None:
        folder, per_metro, sites = self.folder, self.per_metro, self.sites
        listed = folder.with_suffix(".csv")
        listed.write_text("id,address,latitude,longitude,metro,backhaul\n" + "".join(
            f"{i},127.0.0.1:{7400 + i},{30 + i // per_metro + i % per_metro / 50},11.5,m{i // per_metro},"
            f"10.9.0.1:{7400 + i}\n" for i in range(sites)))
        subprocess.run([self.program, "init", folder, "--cars", "0", "--sites", listed], check=True,
                       stdout=subprocess.DEVNULL)
        for i in range(sites):
            with (folder / f"relay-{i}.toml").open("a") as config:
                config.write(f'query_listen = "0.0.0.0:{7400 + i}"\n{settings}\n')

    def _follow_line(self, output: IO[bytes]) -> None:
        for line in output:
            self.udp_bytes = (time.monotonic(), int(line))

    def close(self) -> None:
        for process in [*self.loads, *self.relays.values(), self.line]:
            process.kill()
            process.wait()

    def data(self, site: int) -> Path:
        return self.folder / f"data/relay-{site}"

    def restore(self, backup: Path) -> None:
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(lambda site: subprocess.run(
                [self.program, "ledger", "restore", backup, f"--site={site}", "--data", self.data(site),
                 "--own-shards"], cwd=self.folder, check=True, capture_output=True), range(self.sites)))

    def start(self, site: int) -> None:
        with (self.folder / f"relay-{site}.log").open("a") as log:
            self.relays[site] = subprocess.Popen([self.program, "relay", f"relay-{site}.toml"],
                                                 cwd=self.folder, stdout=log, stderr=log)

    def kill(self, site: int, with_disk: bool = False) -> None:
        relay = self.relays.pop(site)
        relay.kill()
        relay.wait()
        if with_disk:
            shutil.rmtree(self.data(site))

    def drive(self, sites: range, cars: int, seconds: float, *more: str) -> None:
        """Returns once that many cars are in streams at each of those sites."""
        streams = cars // CARS_PER_STREAM
        self.loads = [subprocess.Popen(
            [self.tools / "relay_load", "--relay=sidelink", f"--fleet={self.folder}", f"--site={site}",
             f"--streams={streams}", f"--first={site * streams}", f"--seconds={seconds}", f"--seed={site}",
             "--threads=1", *TRAFFIC, *more], stdout=subprocess.PIPE) for site in sites]
        for load in self.loads:
            assert load.stdout and load.stdout.readline()

    def await_cars(self) -> list[dict[str, Any]]:
        """What each site's cars have seen, once they have all stopped."""
        return [json.load(load.stdout)[0] for load in self.loads if load.stdout]

    def metrics(self, site: int) -> Counter[str]:
        try:
            connection = HTTPConnection("127.0.0.1", 9900 + site, timeout=5)
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        except OSError:
            text = ""
        return Counter({name: int(float(value))
                        for name, value in re.findall(r"(?m)^sidelink_relay_(\w+) (\S+)$", text)})

    def total(self, metric: str) -> int:
        return sum(self.metrics(site)[metric] for site in self.relays)

    def usage(self) -> Counter[str]:
        """Sums over all relays: their metrics, bytes written, and nanoseconds of each kind of thread."""
        used: Counter[str] = Counter()
        for site, relay in self.relays.items():
            used.update(self.metrics(site))
            process = Path(f"/proc/{relay.pid}")
            used["written"] += int(re.findall(r"\nwrite_bytes: (\d+)", (process / "io").read_text())[0])
            used["memory"] += 1000 * int(re.findall(r"VmRSS:\s*(\d+)", (process / "status").read_text())[0])
            for task in (process / "task").iterdir():
                try:
                    name = "main" if task.name == process.name else (task / "comm").read_text().strip()
                    used[name] += int((task / "schedstat").read_text().split()[0])
                except OSError:
                    continue  # the thread has ended
        return used
