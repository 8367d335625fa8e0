#!/usr/bin/env python3
"""Times the ledger of a large fleet under load, with far links and whole commands, and checks every bill.

Five relays of 13,336 cars are each a home of as many cars as one of 30 relays is in a fleet of 400,000.
Run it under `unshare --net`, after `make benchmarks`. It exits 1 if a bill is wrong, or a step does not end.
"""

import argparse
import csv
import datetime
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from far_fleet import FarFleet

BUILD = Path(__file__).resolve().parents[2] / "build/release"
HOMES = 5 * 256
HEAL_AFTER_S = 20
AWAY_S = 10
RETURN_S = 60


class Run:
    def __init__(self, fleet: FarFleet, patience_s: float, seeded: int) -> None:
        self.fleet, self.patience_s, self.seeded = fleet, patience_s, seeded
        self.billed: dict[int, int] = {}
        self.failed = False

    def report(self, what: str, value: float | None) -> None:
        self.failed |= value is None
        print(f"{what:<56}", f"over {self.patience_s:.0f}" if value is None else f"{value:9.2f}", flush=True)

    def expect(self, holds: bool, otherwise: str) -> None:
        if not holds:
            self.failed = True
            print("WRONG:", otherwise, flush=True)

    def time_until(self, what: str, done: Callable[[], bool]) -> None:
        began = time.monotonic()
        while not done():
            if time.monotonic() > began + self.patience_s:
                return self.report(what, None)
            time.sleep(0.1)
        self.report(what, time.monotonic() - began)

    def command(self, what: str, *words: str) -> str:
        began, cpu_before = time.monotonic(), sum(os.times()[2:4])
        try:
            done = subprocess.run([self.fleet.program, *words], cwd=self.fleet.folder, text=True,
                                  capture_output=True, timeout=self.patience_s)
        except subprocess.TimeoutExpired:
            self.report(f"{what}, s", None)
            return ""
        self.report(f"{what} ({sum(os.times()[2:4]) - cpu_before:.1f} CPU-s), s", time.monotonic() - began)
        self.expect(done.returncode == 0, done.stderr[:500])
        return done.stdout

    def bill(self, what: str, *words: str) -> dict[int, int]:
        lines = csv.DictReader(self.command(what, "ledger", "--format=csv", *words).splitlines())
        billed = {int(line["car"]): int(line["bytes"]) for line in lines if line["car"].isdigit()}
        self.expect(all(total >= self.billed.get(car, 0) for car, total in billed.items()), "a bill fell")
        self.billed |= billed
        return billed

    def steady(self) -> None:
        time.sleep(10)
        before, (line_began, sent), began = self.fleet.usage(), self.fleet.udp_bytes, time.monotonic()
        time.sleep(25)
        after, (line_ended, sent_after) = self.fleet.usage(), self.fleet.udp_bytes
        relays = len(self.fleet.relays)
        rates = {name: (after[name] - before[name]) / (time.monotonic() - began) / relays for name in after}
        self.report("for each relay: entries saved a second", rates["ledger_entries_saved_total"])
        self.report("  sent to other relays, MB/s",
                    (sent_after - sent) / (line_ended - line_began) / relays / 1e6)
        self.report("  written to disk, MB/s", rates["written"] / 1e6)
        self.report("  cores of the ledger's thread", rates["main"] / 1e9)
        self.report("  cores of its store", rates["ledger-store"] / 1e9)
        self.report("  writes shed or repeated a second",
                    rates["ledger_writes_shed_total"] + rates["ledger_writes_repeated_total"])
        self.report("  cores of its workers", rates["worker"] / 1e9)
        self.report("  memory, MB", after["memory"] / relays / 1e6)

    def bills(self) -> None:
        for _ in range(2):
            self.bill("one car's bill", "--car=7")
        self.command("status", "status")
        for _ in range(2):
            self.bill("the fleet's bill")
        self.bill("the fleet's bill of this month", f"--month={datetime.datetime.now(datetime.UTC):%Y-%m}")

    def come_back(self, what: str, site: int) -> None:
        self.fleet.start(site)
        self.time_until(what, lambda: self.fleet.metrics(site)["ready"] == 1)

    def away(self) -> None:
        self.fleet.kill(self.fleet.sites - 1)
        time.sleep(AWAY_S)
        self.come_back(f"a home that was away for {AWAY_S} s is ready, s", self.fleet.sites - 1)

    def emptied(self) -> None:
        self.fleet.kill(self.fleet.sites - 1, with_disk=True)
        self.come_back("a home that lost its disk is ready, s", self.fleet.sites - 1)

    def heal(self) -> None:
        for site in range(self.fleet.sites)[-self.fleet.per_metro:]:
            self.fleet.kill(site, with_disk=True)
        time.sleep(HEAL_AFTER_S)
        self.time_until("a lost metro's shards vote again, once healing begins, s",
                        lambda: self.fleet.total("ledger_shards_caught_up") >= HOMES)

    def close(self, days_ago: int) -> None:
        day = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days_ago)
        self.command(f"closing {day}", "ledger", "close", str(day), "--format=csv")

    def compare_with_cars(self, before: dict[int, int], returning: bool) -> None:
        seen = self.fleet.await_cars()
        if returning:
            self.report("the longest wait of a returning car for its first repair, s",
                        max(each["first_repair_wait_s_max"] for each in seen))
            self.report("cars that still hold counts", sum(car[-1] for each in seen for car in each["usage"]))
            self.close(days_ago=1)
        lost = [sum(each["repairs_by_second"][second]["sent"] - each["repairs_by_second"][second]["arrived"]
                    for each in seen) for second in range(len(seen[0]["repairs_by_second"]))]
        print("repairs lost in each second:", {second: count for second, count in enumerate(lost) if count})
        self.report("a car's receipt at p99, at the worst site, s",
                    max(each["reports"]["p99_ms"] for each in seen) / 1e3)
        self.report("repairs lost, %", 100 - 100 * sum(each["repairs"]["arrived"] for each in seen)
                    / sum(each["repairs"]["sent"] for each in seen))
        time.sleep(3)
        billed = self.bill("the fleet's bill afterwards")
        if not billed or (self.seeded and not before):
            return
        cars = [(billed.get(car, 0) - before.get(car, 0), up + down, saved_up + saved_down, holds)
                for each in seen for car, up, down, saved_up, saved_down, holds in each["usage"]]
        self.expect(all(bill >= saved for bill, _, saved, _ in cars), "a bill lacks acknowledged bytes")
        self.expect(all(bill == own or (holds and bill < own) for bill, own, _, holds in cars),
                    "a bill differs from its car's count, and not by what the car still holds")
        self.report(f"of {len(cars)} cars, billed less than they counted",
                    sum(bill < own for bill, own, _, _ in cars))


STEPS = {step.__name__: step for step in (Run.steady, Run.bills, Run.away, Run.emptied, Run.heal)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("steps", nargs="*", choices=[[], *STEPS],
        help="heal needs five sites beside the last metro, and comes last")
    add("--sites", type=int, default=5)
    add("--sites-per-metro", type=int, default=1)
    add("--cars", type=int, default=13_336, help="in streams at each site")
    add("--idle-sites", type=int, default=0, help="the last ones, which the faults strike, have no cars")
    add("--seconds", type=float, default=0, help="for which cars drive. They are then compared with the bill")
    add("--handoff-s", type=float, default=7, help="cars begin new entries this often. With 0 they never do")
    add("--held", type=int, default=0,
        help=f"the cars return within {RETURN_S} s from an outage of three days, each with so many counts.\n"
             "The first of those days is closed before, and the second afterwards")
    add("--days", type=Path, help="a backup from ledger_days, with which the relays begin")
    add("--billed", type=int, default=0, help="the bytes in it, as ledger_days has printed them")
    add("--link", default="", help='options for delay_line, such as "--loss=0.001"')
    add("--patience", type=float, default=60, help="seconds for each step")
    add("--program", type=Path, default=BUILD / "sidelink")
    add("--tools", type=Path, default=BUILD, help="the folder of relay_load and delay_line")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
        sys.exit("run it under `unshare --net`, since it changes the network")
    with tempfile.TemporaryDirectory() as folder, closing(FarFleet(
            Path(folder) / "fleet", options.program.resolve(), options.tools.resolve(), options.sites,
            options.sites_per_metro, f"workers = 1\nheal_after_s = {HEAL_AFTER_S}",
            options.link.split())) as fleet:
        run = Run(fleet, options.patience, options.billed)
        if options.days:
            fleet.restore(options.days.resolve())
        for site in range(options.sites):
            fleet.start(site)
        run.time_until("all are ready, s", lambda: fleet.total("ready") == fleet.sites)
        before = run.bill("the fleet's bill at rest")
        run.expect(not before or sum(before.values()) == options.billed,
                   "the bill is not what was seeded")
        if options.held:
            run.close(days_ago=2)
        if options.cars > 0:
            fleet.drive(range(options.sites - options.idle_sites), options.cars, options.seconds or 600,
                        f"--cars-per-s={max(100, options.cars / RETURN_S) if options.held else 1000}",
                        f"--handoff-s={options.handoff_s}", f"--held={options.held}")
        for step in options.steps:
            STEPS[step](run)
        if options.cars > 0 and options.seconds > 0:
            run.compare_with_cars(before, options.held > 0)
        return 1 if run.failed else 0


if __name__ == "__main__":
    sys.exit(main())
