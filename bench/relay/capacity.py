#!/usr/bin/python3
"""Measures what one core of `sidelink relay` carries, with authentication and the replicated ledger on it.

  cars      ordinary traffic of more and more cars, up to and past the load at which the relay breaks
  flood     10,000 cars, with their repairs multiplied; unlike real cars, they ignore all word to hold back
  homes     10,000 cars at each of five sites, so that the relay also stores the other four's entries
  failover  10,000 cars that the relay has never met come at once, while it serves 700. They are either
            listed in its credentials.csv, as a fleet's cars usually are, or strangers
  compare   repairs alone, through sidelink, coturn and a bare forwarder in turn

--beside DIR does none of those. It runs this build's relay and another's on one core at once, with 4,000 cars
each, so that both meet the same noise. DIR holds the other's sidelink and relay_load.

Every line is one run on a fresh relay. It wants about 8 cores: the load and the other relays need some too.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import relays

# What a convoy of four sends, counted from the records of `sidelink sim scenarios/site.toml`.
HEARTBEATS = {"heartbeats-per-s": 1.93, "report-share": 0.45}
ORDINARY = HEARTBEATS | {"feedback-per-s": 2.4, "answered-share": 1, "repairs-per-s": 8.9,
                         "repair-packets": 1.48, "released-share": 0.18}
CARS_TARGET = 10_000
CARS_USUAL = 700
NEWCOMERS = ["listed", "strangers"]
CARS_BESIDE = 4_000
COMPARED_CARS = 400
# A name, packets in each repair, whether they reach the relay's socket as one (GRO), and packets a second.
COMPARED_LOADS = [
    ("single packets", 1, False, 30_000),
    ("single packets", 1, False, 100_000),
    ("frames", 15, False, 100_000),
    ("frames, merged", 15, True, 100_000),
    ("frames, merged", 15, True, 300_000),
]


def generate(options: argparse.Namespace, kind: str, relay: relays.Relay, site: int,
             settings: dict[str, float]) -> "subprocess.Popen[bytes]":
    command = [str(relay.load), f"--relay={kind}", f"--fleet={relay.folder}", f"--site={site}",
               f"--port={relay.ports[site]}", f"--pid={relay.pid}"]
    command += [f"--{key}={value}" for key, value in ({"seconds": options.seconds} | settings).items()]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def result_of(generator: "subprocess.Popen[bytes]") -> Any:
    output = generator.communicate()[0]
    if generator.returncode != 0:
        raise SystemExit("the load generator failed")
    return json.loads(output)


def run(options: argparse.Namespace, kind: str, load: dict[str, float], busy_homes: bool = False) -> Any:
    with relays.start(kind, options.core, options.sidelink) as relay, ExitStack() as stack:
        # To the ledger, a car that only reports once a second is as much work as any.
        reporters = {"cars": load["cars"], "threads": 1, "heartbeats-per-s": 1, "report-share": 1}
        for site in range(1, relays.SITES if busy_homes else 0):
            stack.enter_context(generate(options, kind, relay, site, reporters))
        result = result_of(generate(options, kind, relay, 0, load | {"threads": options.threads}))
        return result | {"memory_mb": relay.memory_peak_mb()}


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_heading(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*["---"] * len(cells))


def arrived(flow: Any) -> str:
    return f"{flow['arrived'] / max(flow['sent'], 1):.2%}"


def serve(options: argparse.Namespace, loads: list[tuple[int, int]], busy_homes: bool = False) -> None:
    print_heading("cars", "repairs times", "datagrams in a second", "core", "hold p50, ms", "hold p99, ms",
                  "repairs a second", "repairs delivered", "heartbeats answered", "reports saved", "MB")
    for cars, times in loads:
        load = ORDINARY | {"repairs-per-s": ORDINARY["repairs-per-s"] * times}
        for _ in range(options.repeats):
            result = run(options, "sidelink", load | {"cars": cars}, busy_homes)
            repairs = result["repairs"]
            connected = "" if result["cars_connected"] == cars else f"{result['cars_connected']:,} of "
            print_row(f"{connected}{cars:,}", times, f"{result['datagrams_up'] / options.seconds:,.0f}",
                      f"{result['cpu_s'] / options.seconds:.0%}", repairs["p50_ms"], repairs["p99_ms"],
                      f"{repairs['arrived'] / options.seconds:,.0f}", arrived(repairs),
                      arrived(result["heartbeats"]), arrived(result["reports"]), f"{result['memory_mb']:.0f}")


def list_cars(options: argparse.Namespace, relay: relays.Relay, cars: dict[str, float]) -> None:
    """Adds them to the relay's credentials.csv, as an operator would."""
    with generate(options, "sidelink", relay, 0, cars | {"list": 1}) as lister:
        lines = lister.communicate()[0]
    if lister.returncode != 0:
        raise SystemExit("the cars could not be listed")
    with (relay.folder / "credentials.csv").open("ab") as file:
        file.write(lines)
    os.kill(relay.pid, signal.SIGHUP)


def fail_over(options: argparse.Namespace) -> None:
    print_heading("newcomers", "with a path", "the last after, s", "the others' repairs delivered",
                  "their hold p99, ms", "the generator's worst lag, ms")
    crowd = ORDINARY | {"cars": options.crowd, "first-car": CARS_USUAL + 1, "at-once": 1, "seconds": 1,
                        "threads": options.threads}
    for newcomers in options.newcomers * options.repeats:
        with relays.start("sidelink", options.core, options.sidelink) as relay:
            if newcomers == "listed":
                list_cars(options, relay, crowd)
            usual = generate(options, "sidelink", relay, 0, ORDINARY | {"cars": CARS_USUAL, "seconds": 10})
            time.sleep(5)  # until those have connected
            result = result_of(generate(options, "sidelink", relay, 0, crowd))
            others = result_of(usual)["repairs"]
            print_row(newcomers, f"{result['cars_connected']:,}", f"{result['connected_s']:.2f}",
                      arrived(others), others["p99_ms"], f"{result['lag_ms_max']:.0f}")


def compare(options: argparse.Namespace) -> None:
    print_heading("repairs", "offered a second", "relay", "delivered", "hold p99, ms", "a CPU-second")
    for shape, packets, offload, rate in COMPARED_LOADS:
        load = HEARTBEATS | {"cars": COMPARED_CARS, "repair-packets": packets, "offload": int(offload),
                             "repairs-per-s": rate / packets / (COMPARED_CARS / 4)}
        results: dict[str, list[Any]] = {"sidelink": [], "coturn": [], "bare": []}
        for kind in list(results) * options.repeats:
            results[kind].append(run(options, kind, load))
        for kind, runs in results.items():
            print_row(shape, f"{rate:,}", kind, " / ".join(arrived(each["repairs"]) for each in runs),
                      " / ".join(f"{each['repairs']['p99_ms']:.2f}" for each in runs),
                      " / ".join(f"{each['repairs']['arrived'] / each['cpu_s']:,.0f}" for each in runs))


def run_beside(options: argparse.Namespace) -> None:
    print_heading("this build's share of the core", "the other's", "ratio", "repairs delivered")
    builds = [(options.sidelink, relays.LOAD), (options.beside / "sidelink", options.beside / "relay_load")]
    load = ORDINARY | {"cars": CARS_BESIDE, "threads": options.threads}
    for _ in range(options.repeats):
        with ExitStack() as stack:
            pair = [stack.enter_context(relays.start("sidelink", options.core, *build)) for build in builds]
            generators = [stack.enter_context(generate(options, "sidelink", each, 0, load)) for each in pair]
            results = [result_of(each) for each in generators]
        ours, theirs = (each["cpu_s"] / options.seconds for each in results)
        print_row(f"{ours:.1%}", f"{theirs:.1%}", f"{ours / theirs:.3f}",
                  " / ".join(arrived(each["repairs"]) for each in results))


PARTS: dict[str, Callable[[argparse.Namespace], None]] = {
    "cars": lambda options: serve(options, [(cars, 1) for cars in options.cars]),
    "flood": lambda options: serve(options, [(CARS_TARGET, times) for times in options.times]),
    "homes": lambda options: serve(options, [(CARS_TARGET, 1)], busy_homes=True),
    "failover": fail_over,
    "compare": compare,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--cars", nargs="+", type=int,
                        default=[CARS_USUAL, 5_000, CARS_TARGET, 12_500, 15_000])
    parser.add_argument("--times", nargs="+", type=int, default=[2, 4, 8], help="the floods' multiples")
    parser.add_argument("--crowd", type=int, default=CARS_TARGET, help="cars that fail over")
    parser.add_argument("--newcomers", nargs="+", choices=NEWCOMERS, default=NEWCOMERS)
    parser.add_argument("--seconds", type=float, default=5, help="measured in each run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)), help="the relay's")
    parser.add_argument("--threads", type=int, default=3, help="of the load generator")
    parser.add_argument("--sidelink", type=lambda path: Path(path).resolve(),
                        default=relays.BUILD / "release/sidelink", help="another build to measure")
    parser.add_argument("--beside", type=lambda path: Path(path).resolve(), metavar="DIR")
    options = parser.parse_args()

    os.sched_setaffinity(0, os.sched_getaffinity(0) - {options.core})
    if options.beside:
        return run_beside(options)
    for name in options.only:
        PARTS[name](options)
        print(f"\n{name}: the machine's load average was {os.getloadavg()[0]:.1f}")


if __name__ == "__main__":
    main()
