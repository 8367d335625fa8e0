#!/usr/bin/env python3
"""Times what moves a fleet's history between real relays that are far apart, and checks every total.

  emptied  a relay loses its disk: when it votes, and how fast its closed days come beside one TCP connection
  daily    a backup, another day, a close with bills beside it, and the next backup
  s3       the folder goes to SeaweedFS through rclone, and the whole fleet is restored from there

Run it under `unshare --net`, after `make benchmarks`. `s3` needs `weed` and `rclone`, and follows `daily`.
"""

import argparse
import csv
import datetime
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from far_fleet import FarFleet

BUILD = Path(__file__).resolve().parents[2] / "build/release"
PATIENCE_S = 800
S3 = {"TYPE": "s3", "PROVIDER": "SeaweedFS", "ENDPOINT": "http://127.0.0.1:8333", "ACCESS_KEY_ID": "bench",
      "SECRET_ACCESS_KEY": "bench"}


def wait_for(done: Callable[[], object]) -> float:
    began = time.monotonic()
    while not done():
        if time.monotonic() > began + PATIENCE_S:
            sys.exit("a step did not end")
        time.sleep(0.2)
    return time.monotonic() - began


def megabytes(folder: Path, pattern: str) -> float:
    return sum(file.stat().st_size for file in folder.glob(pattern)) / 1e6


def one_connections_rate() -> float:
    """In MB/s, once it has had two seconds to open its window."""
    with socket.create_server(("0.0.0.0", 7400 + 99)) as server:
        def send() -> None:
            with server.accept()[0] as connection:
                end = time.monotonic() + 6
                while time.monotonic() < end:
                    connection.sendall(bytes(1 << 20))

        threading.Thread(target=send, daemon=True).start()
        with socket.create_connection(("10.9.0.1", 7400 + 99)) as client:
            began, count = time.monotonic() + 2, 0
            while piece := client.recv(1 << 22):
                count += len(piece) if time.monotonic() > began else 0
            return count / (time.monotonic() - began) / 1e6


class Run:
    def __init__(self, fleet: FarFleet, options: argparse.Namespace) -> None:
        self.fleet, self.options, self.seeded = fleet, options, 0

    def seed(self, *words: str) -> None:
        backup = self.fleet.folder / "seed.db"
        self.seeded += int(subprocess.check_output([
            BUILD / "ledger_days", backup, f"--cars={self.options.cars}", f"--shards={self.options.shards}",
            *words]))
        self.restart(backup)
        backup.unlink()

    def restart(self, backup: Path, with_disks: bool = False) -> None:
        for site in list(self.fleet.relays):
            self.fleet.kill(site, with_disks)
        self.fleet.restore(backup)
        for site in range(self.fleet.sites):
            self.fleet.start(site)
        wait_for(lambda: self.fleet.total("ready") == self.fleet.sites)

    def ledger(self, *words: str) -> str:
        return subprocess.check_output([self.fleet.program, "ledger", *words], cwd=self.fleet.folder,
                                       text=True)

    def bill(self, *words: str) -> int:
        lines = csv.DictReader(self.ledger("--by=day", "--format=csv", *words).splitlines())
        return sum(int(line["bytes"]) for line in lines)

    def tcp_megabytes(self) -> float:
        time.sleep(1.5)
        link = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "wan:" in line)
        return (int(link.split(":")[1].split()[8]) - self.fleet.udp_bytes[1]) / 1e6

    def timed(self, what: str, *words: str) -> float:
        """Gives the megabytes that have crossed the link as TCP, with all headers."""
        moved, cpu, began = self.tcp_megabytes(), sum(os.times()[2:4]), time.monotonic()
        self.ledger(*words)
        took, cpu = time.monotonic() - began, sum(os.times()[2:4]) - cpu
        moved = self.tcp_megabytes() - moved
        print(f"{what}: {took:.1f} s, {cpu:.1f} CPU-s, {moved:.1f} MB moved", flush=True)
        return moved

    def emptied(self) -> None:
        site = self.fleet.sites - 1
        self.fleet.kill(site, with_disk=True)
        self.fleet.start(site)

        def votes() -> bool:
            now = self.fleet.metrics(site)
            voting = now["ledger_shards_caught_up"] + now["ledger_shards_voting_early"]
            return 0 < voting == now["ledger_shards"]

        voting = wait_for(votes)
        before = megabytes(self.fleet.data(site), "days/*/*.day")
        rest = wait_for(lambda: self.fleet.metrics(site)["ready"])
        history = megabytes(self.fleet.data(site), "days/*/*.day") - before
        print(f"emptied: votes after {voting:.1f} s; then {history:.0f} MB of closed days in {rest:.1f} s, "
              f"{history / max(rest, 0.01):.1f} MB/s; one connection {one_connections_rate():.1f}",
              flush=True)
        assert self.bill() == self.seeded

    def close_beside_bills(self, day: str) -> None:
        def time_bills(*words: str) -> str:
            waits, totals, unsure = [], set(), 0
            while not close.done():
                began = time.monotonic()
                try:
                    totals.add(self.bill("--day", day, *words))
                except subprocess.CalledProcessError:
                    unsure += 1
                waits.append(time.monotonic() - began)
                time.sleep(0.5)
            assert len(totals) <= 1
            return f"{unsure} of {len(waits)} unsure, the longest {max(waits):.1f} s"

        with ThreadPoolExecutor() as pool:
            close = pool.submit(self.timed, "close, with the bills' share", "close", day, "--format=csv")
            of_fleet, of_car = pool.submit(time_bills), pool.submit(time_bills, f"--car={self.options.car}")
            print(f"  the fleet's bills: {of_fleet.result()}; one car's: {of_car.result()}", flush=True)
            close.result()

    def daily(self) -> None:
        backups = self.fleet.folder / "backups"
        self.timed("first backup", "backup", "backups/")
        self.seed("--days-ago=1")
        day = str(datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(1 + self.options.open_days))
        self.close_beside_bills(day)
        held = megabytes(backups, "**/*.d*")
        moved = self.timed("daily backup", "backup", "backups/")
        new = megabytes(backups, f"days/*/{day}-*.day")
        print(f"  a day is {new:.1f} MB: it moved {moved / new:.2f} times that, and the folder grew by "
              f"{(megabytes(backups, '**/*.d*') - held) / new:.2f}", flush=True)
        assert self.bill("--backup", "backups") == self.bill() == self.seeded

    def s3(self) -> None:
        folder = self.fleet.folder
        os.environ.update({f"RCLONE_CONFIG_S3_{key}": value for key, value in S3.items()})
        (folder / "weed").mkdir()
        (folder / "s3.json").write_text(json.dumps({"identities": [{
            "name": "bench", "credentials": [{"accessKey": "bench", "secretKey": "bench"}],
            "actions": ["Admin", "Read", "Write", "List"]}]}))
        with subprocess.Popen(["weed", "-logdir=weed", "server", "-s3", "-s3.config=s3.json", "-dir=weed",
                               "-ip=127.0.0.1", "-ip.bind=127.0.0.1"],
                              cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
            try:
                wait_for(lambda: not subprocess.call(["rclone", "mkdir", "s3:fleet"],
                                                     stderr=subprocess.DEVNULL))
                statement = self.ledger("--by=car,day,site", "--format=csv")
                for _ in range(2):
                    self.timed("backup with upload", "backup", "backups/", "--upload", "s3:fleet/backups")
                shutil.rmtree(folder / "backups")
                subprocess.run(["rclone", "copy", "s3:fleet/backups", folder / "fetched"], check=True)
            finally:
                server.kill()
        self.restart(folder / "fetched", with_disks=True)
        # This machine's stamps show the loss, so the open days are rightly in doubt.
        after = subprocess.run([self.fleet.program, "ledger", "--by=car,day,site", "--format=csv"],
                               cwd=folder, capture_output=True, text=True).stdout
        assert after == statement
        print(f"restored from S3: all {len(statement.splitlines())} lines are the same", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("steps", nargs="+", choices=["emptied", "daily", "s3"])
    add("--cars", type=int, default=40_000)
    add("--shards", type=int, default=43, help="that have cars. One of 30 relays is a home of 43")
    add("--closed-days", type=int, default=6)
    add("--open-days", type=int, default=1)
    add("--car", type=int, default=6, help="one of the first shard")
    add("--sites", type=int, default=5)
    add("--link", default="", help='options for delay_line, such as "--least-ms=60 --most-ms=60"')
    add("--program", type=Path, default=BUILD / "sidelink")
    options = parser.parse_args()
    if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
        sys.exit("run it under `unshare --net`, since it changes the network")
    with tempfile.TemporaryDirectory() as folder, closing(FarFleet(
            Path(folder) / "fleet", options.program.resolve(), BUILD, options.sites, 1, "workers = 1",
            options.link.split())) as fleet:
        run = Run(fleet, options)
        run.seed(f"--closed-days={options.closed_days}", f"--open-days={options.open_days}", "--days-ago=2")
        files = min(5, options.sites) * options.shards * options.closed_days
        wait_for(lambda: len(list(fleet.folder.glob("data/*/days/*/*.day"))) >= files)
        for step in options.steps:
            getattr(run, step)()


if __name__ == "__main__":
    main()
