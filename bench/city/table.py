#!/usr/bin/env python3
"""Prints where the time went in a run on several machines, as Markdown.

FOLDER has one subfolder of machine.py's results for each machine, and a run.json at its top. Run
`sidelink check FOLDER` first.
"""
import argparse
import json
import statistics
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from fnmatch import fnmatchcase
from itertools import pairwise
from pathlib import Path
from typing import Any

STEADY_FROM_S = 10  # every camera has started by then


@dataclass
class Machine:
    facts: dict[str, Any]
    counters: dict[str, int]
    duration_s: float

    def rate(self, pattern: str) -> float:
        """For each second while the cameras ran, summed over the measures that match."""
        start = self.facts["start"]
        first, *_, last = (each for each in self.facts["samples"]
                           if STEADY_FROM_S <= each["at"] - start <= self.duration_s)
        gain = sum(value - first.get(key, 0) for key, value in last.items() if fnmatchcase(key, pattern))
        return float(gain / (last["at"] - first["at"]))

    def each_relay(self, measure: str) -> list[float]:
        relays = {key.split("/")[0] for key in self.facts["samples"][-1] if key.startswith("relay-")}
        return [self.rate(f"{relay}/{measure}") for relay in relays]

    def cores_of_others(self) -> float:
        busy = sum(self.rate(f"{state}_s") for state in ("user", "nice", "system", "irq", "softirq"))
        return max(busy - self.rate("*/running_s"), 0)

    def lag_ms(self) -> float:
        return self.counters["harness.lag_p99_us"] / 1000

    def percent(self, part: str, whole: str) -> float:
        return 100 * self.counters[part] / self.counters[whole]


def table(heading: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    lines = [[f"{cell:,.2f}" if isinstance(cell, float) else str(cell) for cell in row]
             for row in (heading, *rows)]
    lines.insert(1, ["---"] * len(lines[0]))
    print("\n".join("| " + " | ".join(line) + " |" for line in lines), end="\n\n")


def spread(label: str, values: Iterable[float]) -> list[object]:
    ranked = sorted(values)
    return [label, *(float(ranked[(len(ranked) * percent - 1) // 100]) for percent in (50, 90, 100))]


def print_phases(relays: list[Machine], streets: list[Machine]) -> None:
    table(["phase, s", "half", "90%", "the last"], [
        spread("relays are ready", (m.facts["ready"] - m.facts["launched"] for m in relays)),
        spread("cars are ready", (m.facts["ready"] - m.facts["launched"] for m in streets)),
        spread("from the last frame until every car's bill is read",
               (m.facts["ended"] - m.facts["start"] - m.duration_s for m in streets)),
        spread("the records are checked", (m.facts["checked"] - m.facts["ended"] for m in streets))])


def print_work(relays: list[Machine], streets: list[Machine]) -> None:
    threads = {"workers": "worker", "the ledger's thread": "main", "the store": "ledger-store",
               "queries": "ledger-query", "all threads": "*"}
    table(["each relay, in cores", "half", "90%", "the most"], [
        *(spread(f"{label}, {state}", (x for m in relays for x in m.each_relay(f"{job}/{state}_s")))
          for label, job in threads.items() for state in ("running", "runnable")),
        spread("written to disk, MB/s", (x / 1e6 for m in relays for x in m.each_relay("/written_bytes")))])
    measures: dict[str, Callable[[Machine], float]] = {
        "our processes compute": lambda m: m.rate("*/running_s"),
        "of that, the auditor and its bills": lambda m: m.rate("supervisor/*/running_s"),
        "the kernel and other programs carry datagrams": Machine.cores_of_others,
        "waiting for the disk": lambda m: m.rate("iowait_s"),
        "taken by the host": lambda m: m.rate("steal_s"),
        "idle": lambda m: m.rate("idle_s"),
        "our threads wait for a core": lambda m: m.rate("*/runnable_s"),
        "datagrams dropped at a full socket, a second": lambda m: m.rate("udp_dropped")}
    for kind, machines in (("relays", relays), ("cars", streets)):
        table([f"each machine of {kind}, in cores", "half", "90%", "the most"],
              (spread(label, map(measure, machines)) for label, measure in measures.items()))


def print_lateness(streets: list[Machine]) -> None:
    """Each machine has the same mix of traffic, so what differs between them is the emulator's doing."""
    ranked = sorted(streets, key=Machine.lag_ms)
    borders = sorted({fifth * len(ranked) // 5 for fifth in range(6)})
    bands = [ranked[low:high] for low, high in pairwise(borders)]
    measures: dict[str, Callable[[Machine], float]] = {
        "missed by its cars' count, %": lambda m: 100 - m.percent("car.frames_shown", "car.frames_due"),
        "rescued, %": lambda m: m.percent("car.frames_rescued", "car.frames_due"),
        "cores that compute cars": lambda m: m.rate("street-*/running_s"),
        "cores taken by the host": lambda m: m.rate("steal_s")}
    lags = (f"{band[0].lag_ms():.1f} to {band[-1].lag_ms():.1f}" for band in bands)
    table(["the emulator's lag at p99, ms", *lags],
          ([label, *(statistics.mean(map(measure, band)) for band in bands)]
           for label, measure in measures.items()))


def print_frames(summary: dict[str, Any]) -> None:
    parts = {"all": summary["frames"]}
    parts |= {f"group {i}": each["frames"] for i, each in enumerate(summary["groups"])}
    ceilings = [part["ceiling"] for part in parts.values()]
    causes = list(summary["frames"]["causes"])[:8]
    table(["% of the frames due", *parts], [
        ["due, millions", *(part["due"] / 1e6 for part in parts.values())],
        ["missed", *(100 * part["missed_share"] for part in parts.values())],
        ["missed with perfect foresight", *(100 * each["missed_share"] for each in ceilings)],
        ["missed with no repair", *(100 * each["direct_only_missed_share"] for each in ceilings)],
        *([f"`{cause}`", *(100 * part["causes"].get(cause, 0) / part["due"] for part in parts.values())]
          for cause in causes)])
    for kind, means in summary["frames"]["stages_ms"].items():
        spans = summary["frames"]["stages_spread_ms"][kind]
        table([f"a {kind} frame, ms", *means, "age"],
              ([label, *(float(spans[stage][key]) for stage in (*means, "age"))]
               for label, key in (("typical", "p50"), ("the slowest 1%", "p99"))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    summary = json.loads((folder / "summary.json").read_text())
    machines = [Machine(json.loads(path.read_text()), json.loads(path.with_name("counters.json").read_text()),
                        summary["run"]["duration_s"])
                for path in sorted(folder.glob("*/machine.json"))]
    relays = [each for each in machines if each.facts["role"] == "relays"]
    streets = [each for each in machines if each.facts["role"] == "streets"]
    print_frames(summary)
    print_phases(relays, streets)
    print_work(relays, streets)
    print_lateness(streets)


if __name__ == "__main__":
    main()
