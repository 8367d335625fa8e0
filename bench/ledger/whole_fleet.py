#!/usr/bin/env python3
"""Runs a whole fleet on separate machines: on each, one relay and its own generated cars.

  make     makes the fleet's folder, with three sites to a metro and two metros to a region.
           Copy it to every machine
  seed     lists all cars in one machine's copy, and gives its relay's disk a day of entries
  site     runs that relay and its cars, and samples both each second
  operate  asks for bills meanwhile, from one more machine

Cut and slow the network yourself. whole_fleet_table.py reads what all of them have written.
"""

import argparse
import csv
import itertools
import json
import lzma
import os
import random
import re
import resource
import shutil
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

from far_fleet import CARS_PER_STREAM

SITES_PER_METRO = 3
HEAL_AFTER_S = 45
HTTP_PORT = 9740
AWAY_S = 10
LEAD_S = 40  # by which the relays start before the cars
LAST_S = 75  # and outlast them
LOAD_CORES = 2
# What real cars send, as in bench/relay/capacity.py.
TRAFFIC = ("--rounds-per-s=1.39 --report-share=0.86 --feedback-per-s=0.8 --repairs-per-s=5 "
           "--repair-packets=2.18 --repair-receivers=1.38 --released-share=0.13 "
           "--handoff-s=7 --cars-per-s=1500").split()


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def make(options: argparse.Namespace) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as sites:
        sites.write("id,address,latitude,longitude,metro,domain,backhaul\n")
        for site, host in enumerate(options.hosts):
            metro, place = divmod(site, SITES_PER_METRO)
            sites.write(f"{site},127.0.0.1:{7400 + site},{30 + 2 * metro + place / 20},11.5,m{metro},"
                        f"r{metro // 2},{host}:{7400 + site}\n")
        sites.flush()
        subprocess.run([options.programs / "sidelink", "init", options.fleet, "--cars=0", "--sites",
                        sites.name], check=True, stdout=subprocess.DEVNULL)
    for site in range(len(options.hosts)):
        config = options.fleet / f"relay-{site}.toml"
        config.write_text(f'http = "127.0.0.1:{HTTP_PORT + site}"\nquery_listen = "0.0.0.0:{7400 + site}"\n'
                          f"heal_after_s = {HEAL_AFTER_S}\nworkers = 2\n"
                          + re.sub(r"(?m)^http = .*", "", config.read_text()))


def cars_of_all(options: argparse.Namespace) -> int:
    return int(options.cars) * len(list(options.fleet.glob("relay-*.toml")))


def load_command(options: argparse.Namespace, cars: int) -> list[str]:
    return [str(options.programs / "relay_load"), "--relay=sidelink", f"--fleet={options.fleet}",
            f"--streams={cars // CARS_PER_STREAM}"]


def seed(options: argparse.Namespace) -> None:
    with (options.fleet / "credentials.csv").open("a") as listed, subprocess.Popen(
            [*load_command(options, cars_of_all(options)), "--list", "--threads=5"], stdout=listed):
        if options.site is None:
            return
        backup = options.fleet / "day.db"
        with (options.results / f"seeded-{options.site}").open("w") as billed:
            subprocess.run([options.programs / "ledger_days", backup, f"--cars={cars_of_all(options)}",
                            f"--city={options.fleet}/city.toml", f"--site={options.site}"], check=True,
                           stdout=billed)
        subprocess.run([options.programs / "sidelink", "ledger", "restore", backup, f"--site={options.site}",
                        f"--data=data/relay-{options.site}", "--own-shards"], cwd=options.fleet, check=True)
        backup.unlink()


def sample(site: int, relay: int) -> dict[str, Any]:
    row: dict[str, Any] = {"machine": [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]]}
    process = Path(f"/proc/{relay}")
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{HTTP_PORT + site}/metrics", timeout=2) as page:
            metrics = re.findall(r"(?m)^sidelink_relay_(\S+) (\S+)$", page.read().decode())
        row["metrics"] = {name: float(value) for name, value in metrics if float(value)}
        row["memory_kb"] = int(re.findall(r"VmRSS:\s*(\d+)", (process / "status").read_text())[0])
        row["written"] = int(re.findall(r"\nwrite_bytes: (\d+)", (process / "io").read_text())[0])
        row["cpu_ticks"] = sum(map(int, (process / "stat").read_text().split()[13:15]))
    except (OSError, IndexError):
        return {"machine": row["machine"]}
    row["threads"] = {}  # the ms that each kind has run, and has waited for a core
    for task in (process / "task").iterdir():
        try:
            name = "main" if task.name == process.name else (task / "comm").read_text().strip()
            times = [int(ns) // 10**6 for ns in (task / "schedstat").read_text().split()[:2]]
        except OSError:
            continue  # the thread has ended
        row["threads"][name] = [a + b for a, b in zip(times, row["threads"].get(name, [0, 0]))]
    return row


def run_site(options: argparse.Namespace) -> None:
    site, start, cores = options.site, options.start, sorted(os.sched_getaffinity(0))

    def spawn(name: str, on: list[int], *command: str) -> subprocess.Popen[bytes]:
        with (options.results / f"{name}-{site}").open("a") as output:
            return subprocess.Popen(["taskset", "-c", ",".join(map(str, on)), *command], cwd=options.fleet,
                                    stdout=output, stderr=subprocess.STDOUT)

    def start_relay() -> subprocess.Popen[bytes]:
        return spawn("log", cores[:-LOAD_CORES], str(options.programs / "sidelink"), "relay",
                     f"relay-{site}.toml")

    sleep_until(start - LEAD_S)
    relay, load, ready = start_relay(), None, False
    away_at, lost_at = (start + (at or 1e9) for at in (options.away_at, options.lost_at))
    with lzma.open(options.results / f"samples-{site}.xz", "wt", preset=1) as samples:
        while (now := time.time()) < start + options.seconds + LAST_S:
            if not load and now >= start:
                load = spawn("cars", cores[-LOAD_CORES:], *load_command(options, options.cars), *TRAFFIC,
                             f"--site={site}", f"--first={site * options.cars // CARS_PER_STREAM}",
                             f"--seconds={options.seconds}", f"--seed={site}", f"--threads={LOAD_CORES}")
            if now >= min(away_at, lost_at) and relay.poll() is None:
                relay.kill()
                relay.wait()
                if now >= lost_at:
                    shutil.rmtree(options.fleet / "data")
            restarts = now >= away_at + AWAY_S
            if restarts:
                relay, away_at = start_relay(), start + 1e9
            row = sample(site, relay.pid) | {"t": round(time.time() - start, 2), "restarts": restarts}
            print(json.dumps(row), file=samples)
            ready = bool(row.get("metrics", {}).get("ready")) or relay.poll() is not None
            time.sleep(1 - time.time() % 1 if ready else 0.1)
    for process in (relay, load):
        if process:
            process.kill()


class Operator:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.billed: dict[int, int] = {}

    def ask(self, what: str, *words: str) -> str:
        began, used = time.time(), resource.getrusage(resource.RUSAGE_CHILDREN)
        done = subprocess.run([self.options.programs / "sidelink", *words], cwd=self.options.fleet, text=True,
                              capture_output=True)
        took, after = time.time() - began, resource.getrusage(resource.RUSAGE_CHILDREN)
        lines = csv.DictReader(done.stdout.splitlines() if what != "status" and done.returncode == 0 else [])
        billed = {int(line["car"]): int(line["bytes"]) for line in lines if line["car"].isdigit()}
        compared = self.billed if billed and what != "car" else billed
        fell = sum(billed.get(car, 0) < self.billed.get(car, 0) for car in compared)
        self.billed |= billed
        with (self.options.results / "commands").open("a") as log:
            print(json.dumps({"what": what, "t": round(began - self.options.start, 1), "s": round(took, 2),
                              "cpu_s": round(sum(after[:2]) - sum(used[:2]), 1), "code": done.returncode,
                              "cars": len(billed), "fell": fell, "said": done.stderr}), file=log)
        return done.stdout

    def keep_bill(self, name: str) -> None:
        with lzma.open(self.options.results / f"{name}.csv.xz", "wt", preset=0) as file:
            file.write(self.ask(name, "ledger", "--format=csv"))

    def run(self) -> None:
        start, seconds = self.options.start, self.options.seconds
        sleep_until(start - LEAD_S / 2)
        self.keep_bill("before")
        sleep_until(start + self.options.asks_from)
        month = time.strftime("--month=%Y-%m", time.gmtime())
        for what, *period in itertools.cycle([["fleet"], ["fleet"], ["month", month]]):
            cars = [["car", "ledger", "--format=csv", f"--car={car}"]
                    for car in random.sample(sorted(self.billed), 5)]
            for command in [[what, "ledger", "--format=csv", *period], ["status", "status"], *cars]:
                if time.time() < start + seconds:
                    self.ask(*command)
            if time.time() >= start + seconds:
                break
            time.sleep(3)
        sleep_until(start + seconds + LAST_S / 2)
        self.keep_bill("after")


def operate(options: argparse.Namespace) -> None:
    Operator(options).run()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    steps = {"make": make, "seed": seed, "site": run_site, "operate": operate}
    add("step", choices=steps)
    add("--programs", type=Path, required=True, help="the folder of sidelink, relay_load and ledger_days")
    add("--fleet", type=Path, required=True)
    add("--results", type=Path, default=Path())
    add("--hosts", nargs="*", help="each site's IP address")
    add("--site", type=int)
    add("--cars", type=int, default=13_336, help="at each site")
    add("--start", type=float, help=f"the Unix time at which the cars start, at least {LEAD_S} s from now")
    add("--seconds", type=float, default=450, help="for which they drive")
    add("--asks-from", type=float, default=75, help="the operator leaves the first seconds alone")
    add("--away-at", type=float, help=f"the relay is killed then, and started again after {AWAY_S} s")
    add("--lost-at", type=float, help="it is killed then, and its disk is deleted")
    options = parser.parse_args()
    for name in ("programs", "fleet", "results"):
        setattr(options, name, getattr(options, name).resolve())
    steps[options.step](options)


if __name__ == "__main__":
    main()
