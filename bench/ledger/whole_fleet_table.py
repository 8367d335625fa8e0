#!/usr/bin/env python3
"""Says where the time of a run of whole_fleet.py went, and compares every car's bill with its own count.

It exits 1 if a bill is wrong.
"""

import argparse
import csv
import json
import lzma
import sys
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

HOMES = 5
SHARDS = 256
Row = dict[str, Any]
Reading = Callable[[Row], Any]  # a number


def print_spread(name: str, values: Iterable[float], digits: int = 2) -> None:
    ordered = sorted(values)
    if ordered:
        picked = (ordered[min(len(ordered) - 1, int(len(ordered) * share))] for share in (0.5, 0.9, 1))
        print(f"| {name} | " + " | ".join(f"{value:,.{digits}f}" for value in picked) + " |")


def metric(name: str) -> Reading:
    return lambda row: row["metrics"].get(name, 0)


def thread(name: str, waits: bool = False) -> Reading:
    return lambda row: row["threads"].get(name, [0, 0])[waits] / 1000


def machine(column: int) -> Reading:
    return lambda row: row["machine"][column] / 100


RATES: dict[str, Reading] = {
    "repairs a second": metric("repairs_total"),
    "entries saved a second": metric("ledger_entries_saved_total"),
    "sent to other relays, MB/s": lambda row: metric("backhaul_bytes_total")(row) / 1e6,
    "written to disk, MB/s": lambda row: row["written"] / 1e6,
    "writes repeated a second": metric("ledger_writes_repeated_total"),
    "writes shed a second": metric("ledger_writes_shed_total"),
    "cores of the ledger's thread": thread("main"),
    "  which waited for one": thread("main", waits=True),
    "cores of its store": thread("ledger-store"),
    "  which waited for one too": thread("ledger-store", waits=True),
    "cores of its workers": thread("worker"),
    "cores of the whole relay": lambda row: row["cpu_ticks"] / 100,
    "the machine's cores that wait for the disk": machine(4),
    "that wait for their host": machine(7),
    "that are idle": machine(3),
}


def print_rates(samples: dict[int, list[Row]], first: float, last: float) -> None:
    print(f"\n| from {first:g} to {last:g} s | half of the machines | 90% | the last |")
    spans = [[row for row in rows if first <= row["t"] <= last and "threads" in row]
             for rows in samples.values()]
    spans = [rows for rows in spans if len(rows) > 1]
    for name, total in RATES.items():
        print_spread(name, ((total(rows[-1]) - total(rows[0])) / (rows[-1]["t"] - rows[0]["t"])
                            for rows in spans))
    print_spread("most memory, MB", (max(row["memory_kb"] for row in rows) / 1000 for rows in spans), 0)


def first_time(rows: list[Row], after: float, holds: Reading) -> float:
    times = (row["t"] for row in rows if row["t"] >= after and "metrics" in row and holds(row))
    return float(next(times, 999))


def print_faults(samples: dict[int, list[Row]], lost: list[int], heals_at: float) -> None:
    ready = metric("ready")
    print_spread("ready after its start, s",
                 (first_time(rows, -999, ready) - rows[0]["t"] for rows in samples.values()))
    print_spread("ready after 10 s away, s", (
        first_time(rows, row["t"], ready) - row["t"]
        for rows in samples.values() for row in rows if row["restarts"]))
    shards = metric("ledger_shards_caught_up")
    left = [[row for row in rows if "metrics" in row] for site, rows in samples.items() if site not in lost]
    print("homes that vote in the end:", sum(shards(rows[-1]) for rows in left), "of", HOMES * SHARDS)
    print_spread("has all its shards once healing has begun, s", (
        max([0, *(row["t"] + 1 - heals_at for row in rows if shards(row) != shards(rows[-1]))])
        for rows in left))


def print_commands(results: Path, spans: list[tuple[float, float]]) -> bool:
    commands = [json.loads(line) for line in (results / "commands").read_text().splitlines()]
    for first, last in [*spans, (-999, 999)]:
        for what in sorted({each["what"] for each in commands}):
            chosen = [each for each in commands if each["what"] == what and first <= each["t"] <= last]
            failed = sum(each["code"] != 0 for each in chosen)
            print_spread(f"{what}, from {first:g} to {last:g} s: {len(chosen)} times, {failed} exited 1",
                         (each["s"] for each in chosen))
    print("bills that fell:", sum(each["fell"] for each in commands))
    return not any(each["fell"] for each in commands)


def read_bill(path: Path) -> Counter[int]:
    with lzma.open(path, "rt") as file:
        return Counter({int(line["car"]): int(line["bytes"]) for line in csv.DictReader(file)
                        if line["car"].isdigit()})


def compare_with_cars(results: Path, lost: list[int], spans: list[tuple[float, float]]) -> bool:
    seen = {int(file.name[5:]): json.loads(file.read_text())[0] for file in results.glob("cars-*")}
    left = [each for site, each in seen.items() if site not in lost]
    for first, last in spans:
        flows = [each["repairs_by_second"][int(first):int(last)] for each in left]
        print_spread(f"repairs lost from {first:g} to {last:g} s, %", (
            100 - 100 * sum(second["arrived"] for second in flow) / sum(second["sent"] for second in flow)
            for flow in flows), 3)
        print_spread("  a receipt at p99 in the worst second, s", (
            max(second["p99_ms"] for second in each["reports_by_second"][int(first):int(last)]) / 1e3
            for each in left))
    before, after = (read_bill(results / f"{name}.csv.xz") for name in ("before", "after"))
    if not before or not after:
        print("the first or the last bill did not come, so no car is compared")
        return False
    seeded = sum(int(file.read_text()) for file in results.glob("seeded-*"))
    print("the first bill is what was seeded:", HOMES * before.total() == seeded)
    verdicts: Counter[tuple[str, str]] = Counter()
    for site, each in seen.items():
        for car, up, down, saved_up, saved_down, holds in each["usage"]:
            bill = after[car] - before[car]
            verdict = ("exact" if bill == up + down else "WRONG: too high" if bill > up + down
                       else "WRONG: below its receipts" if bill < saved_up + saved_down
                       else "short by what the car holds" if holds else "WRONG: short")
            verdicts["lost metro" if site in lost else "other metros", verdict] += 1
    print(dict(verdicts), "wrong downlinks:", sum(each["wrong"] for each in left))
    return HOMES * before.total() == seeded and not any("WRONG" in verdict for _, verdict in verdicts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="of all machines")
    parser.add_argument("--span", type=float, nargs=2, action="append", default=[], help="in seconds")
    parser.add_argument("--lost", type=int, nargs="*", default=[], help="the sites whose disks were deleted")
    parser.add_argument("--heals-at", type=float, default=999)
    options = parser.parse_args()
    samples = {int(file.stem[8:]): [json.loads(line) for line in lzma.open(file)]
               for file in options.results.glob("samples-*")}
    for first, last in options.span:
        print_rates(samples, first, last)
    print_faults(samples, options.lost, options.heals_at)
    never_fell = print_commands(options.results, options.span)
    return 0 if compare_with_cars(options.results, options.lost, options.span) and never_fell else 1


if __name__ == "__main__":
    sys.exit(main())
