#!/usr/bin/env python3
"""Times the bills of closed days on real relays that are far apart, beside DuckDB, and checks every total.

The first run in a folder seeds the relays with rows, as an earlier release would have left them, and times
their conversion into files. Later runs only read. Run it under `unshare --net`, after `make benchmarks`.
"""

import argparse
import csv
import datetime
import hashlib
import os
import re
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

from far_fleet import FarFleet

BUILD = Path(__file__).resolve().parents[2] / "build/release"
FIGURES = ("up_bytes down_bytes counted_by_cars counted_by_relays disputed unreported open_bytes "
           "adjustment_bytes unbilled_bytes").split()


def timed(words: list[str | Path], folder: Path, output: Path) -> tuple[float, float, float]:
    """Seconds, CPU-seconds and the peak of memory in MB."""
    began = time.monotonic()
    with output.open("wb") as out:
        process = subprocess.Popen(words, cwd=folder, stdout=out, stderr=subprocess.PIPE)
        errors = process.stderr.read() if process.stderr else b""
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{words}: {errors.decode()[-500:]}")
    return time.monotonic() - began, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1000


def relays_cpu_s(fleet: FarFleet) -> float:
    stats = [Path(f"/proc/{relay.pid}/stat").read_text().split() for relay in fleet.relays.values()]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def relays_peak_mb(fleet: FarFleet) -> float:
    return max(int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{relay.pid}/status").read_text())[0])
               for relay in fleet.relays.values()) / 1000


def total_of(bill: Path) -> int:
    with bill.open() as lines:
        return sum(int(line["up_bytes"]) + int(line["down_bytes"]) for line in csv.DictReader(lines))


class Months:
    def __init__(self, fleet: FarFleet, days: int) -> None:
        self.fleet = fleet
        self.out = fleet.folder / "bill.csv"
        seeded = datetime.date.fromisoformat((fleet.folder / "seeded-on").read_text())
        first, last = (seeded - datetime.timedelta(age) for age in (days, 1))
        self.period = [f"--from={first}", f"--to={last}"]

    def bill(self, what: str, *words: str) -> int:
        before = relays_cpu_s(self.fleet)
        took, cpu, memory = timed([self.fleet.program, "ledger", "--format=csv", *words], self.fleet.folder,
                                  self.out)
        relays = relays_cpu_s(self.fleet) - before
        with self.out.open("rb") as bill:
            digest = hashlib.file_digest(bill, "sha256").hexdigest()[:8]
        print(f"{what:<12}{took:6.1f} s {cpu:6.2f} + {relays:6.2f} CPU-s {memory:5.0f} MB  {digest}")
        return total_of(self.out)

    def await_files(self) -> None:
        began, before, count = time.monotonic(), relays_cpu_s(self.fleet), -1
        while count != (count := len(list(self.fleet.folder.glob("data/*/days/*/*.day")))):
            time.sleep(5)
        cpu = relays_cpu_s(self.fleet) - before
        print(f"{count} files after {time.monotonic() - began:.0f} s and {cpu:.0f} CPU-s, "
              f"in at most {relays_peak_mb(self.fleet):.0f} MB")

    def beside_duckdb(self, duckdb: Path, car: str, total: int) -> None:
        if not (self.fleet.folder / "lines.duckdb").exists():
            self.bill("every line", *self.period, "--by=car,day,site")
            subprocess.run([duckdb, "lines.duckdb", f"create table lines as from '{self.out}'"],
                           cwd=self.fleet.folder, check=True)
        sums = ", ".join(f"sum({name}) as {name}" for name in FIGURES)
        for what, query in [("by car", "car, {} from lines group by car order by car"),
                            ("by site", "site, {} from lines group by site order by site"),
                            ("one car", f"{{}} from lines where car = {car}")]:
            _, cpu, memory = timed([duckdb, "-readonly", "lines.duckdb",
                                    f"set threads = 1; copy (select {query.format(sums)}) to '/dev/stdout'"],
                                   self.fleet.folder, self.out)
            print(f"  DuckDB {what:<12}{cpu:6.2f} CPU-s {memory:14.0f} MB", flush=True)
            assert what == "one car" or total_of(self.out) == total

    def measure(self, duckdb: Path | None) -> None:
        total = self.bill("by car", *self.period)
        car = self.out.read_text().split("\n", 2)[1].split(",")[0]
        assert self.bill("by site", *self.period, "--by=site") == total
        self.bill("one car", *self.period, f"--car={car}")
        today = self.bill("open day", "--from=" + (self.fleet.folder / "seeded-on").read_text())
        assert total + today == int((self.fleet.folder / "billed").read_text())
        if duckdb:
            self.beside_duckdb(duckdb, car, total)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("folder", type=Path)
    add("--days", type=int, default=31)
    add("--backup", type=Path, help="from `ledger_days --closed-days DAYS` today, for the first run")
    add("--billed", type=int, help="the bytes in it, as ledger_days has printed them")
    add("--sites", type=int, default=5)
    add("--duckdb", type=Path, help="its program")
    add("--link", default="", help='options for delay_line, such as "--least-ms=1 --most-ms=1"')
    add("--program", type=Path, default=BUILD / "sidelink")
    options = parser.parse_args()
    if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
        sys.exit("run it under `unshare --net`, since it changes the network")
    first = not options.folder.exists()
    with closing(FarFleet(options.folder.resolve(), options.program.resolve(), BUILD, options.sites, 1,
                          "workers = 1", options.link.split())) as fleet:
        if first:
            (fleet.folder / "billed").write_text(str(options.billed))
            (fleet.folder / "seeded-on").write_text(str(datetime.datetime.now(datetime.UTC).date()))
            fleet.restore(options.backup.resolve())
        for site in range(options.sites):
            fleet.start(site)
        months = Months(fleet, options.days)
        if first:
            months.await_files()
        while fleet.total("ready") < options.sites:
            time.sleep(0.2)
        months.measure(options.duckdb)


if __name__ == "__main__":
    main()
