#!/usr/bin/python3
"""Measures what `sidelink relay` carries as it ships, with its ledger on disk and at two other sites.

  cars      ordinary traffic of that many cars. Four share a live stream, and a few streams and cells are hot
  most      searches for the most cars with a p99 hold under 1 ms and 99.9% of their repairs delivered
  flood     the cars with their repairs multiplied. Unlike real cars, they ignore all word to hold back
  hog       the cars, and beside them one stream that floods
  failover  another relay is killed, and its streams come within 0.8 s while this one serves its own cars.
            They have sessions here already (warm), are only in credentials.csv (listed), or are strangers
  restart   the relay was killed, and its cars all come back within 0.8 s of its next start
  listed    the memory that each car in credentials.csv adds to an idle relay
  compare   repairs alone, through sidelink, coturn and a bare forwarder with as many cores and threads.
            The rates rise for each until it is full, and its peak is the last at which it delivered 99%

The cars reach the relay over a veth pair with a queue, which needs root, and its softirq counts as the
relay's time. A stream is served well if it gets 90% of its repairs within 20 ms.

Every line is one run on a fresh relay. Every repair is checked, and every car's bill.
The exit code is 1 if any was wrong. The load and the other sites want twice the relay's cores.
"""

import argparse
import os
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from itertools import product
from pathlib import Path
from typing import Any

from cable import enter_own_namespace
from relays import Outcome, Relay, memory_with_list_mb, run

# What a convoy of four sends, counted from the records of `sidelink sim scenarios/site.toml`.
ROUNDS = {"rounds-per-s": 1.39, "report-share": 0.86}
ORDINARY = ROUNDS | {"feedback-per-s": 0.8, "repairs-per-s": 5.0, "repair-packets": 2.18,
                     "repair-receivers": 1.38, "released-share": 0.13}
CARS_PER_STREAM = 4
CONNECTING_PER_CORE = 2_500  # cars a second
NEWCOMERS = ["warm", "listed", "strangers"]
COMPARED_STREAMS = 500
FULL_RUNS_MAX = 2  # in a row, since one may be a stall
# Nearly all repairs still take each stream's other relay.
RETURNING = ROUNDS | {"repairs-per-s": 0.2, "streams": 0}
HOG = 15_000  # it has the repairs of so many streams
# The packets in each repair, and whether they cross the link as one (GSO and GRO).
SHAPES = {"packets": (1, False), "frames": (15, False), "merged": (15, True)}
CHECKS = ["wrong downlinks", "misbilled cars", "cars that gave up reporting", "ledger behind, s",
          "the load's lag, ms"]
SERVED = ["relay", "cars", "streams served well", "datagrams in a second", "repairs out a second",
          "delivered", "hold p50, ms", "hold p99, ms", "rounds answered", "reports saved", "cores",
          "busiest threads", "MB", *CHECKS]


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_heading(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*["---"] * len(cells))


def share(flow: Any) -> float:
    return float(flow["arrived"] / max(flow["sent"], 1))


def checks(outcome: Outcome) -> list[object]:
    unread = sum(group["unread"] for group in outcome.groups)
    lag = f"{max(group['lag_ms_max'] for group in outcome.groups):.0f}"
    return [sum(group["wrong"] for group in outcome.groups),
            "unsure" if outcome.misbilled is None else outcome.misbilled,
            sum(holds for group in outcome.groups for *_, holds in group["usage"]), f"{outcome.behind_s:.1f}",
            f"{lag}, and {unread} unread" if unread else lag]


def busiest(outcome: Outcome) -> str:
    of_each_name = dict(reversed(outcome.threads))
    return ", ".join(f"{name} {used:.0%}" for name, used in sorted(of_each_name.items()) if used > 0.03)


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.all_right = True
        this = Relay("this", options.cores, program=options.sidelink, settings=tuple(options.set),
                     queue=options.queue if options.link == "cable" else None, crowded=options.crowded,
                     profile=options.profile)
        self.relays = [replace(this, name=each, xdp=each == "xdp") for each in options.datapaths]
        self.relays += [replace(this, name=each.parent.name, program=each) for each in options.against]

    def run(self, relay: Relay, load: dict[str, float], crash: str = "") -> Outcome:
        pace = self.options.cars_per_s or CONNECTING_PER_CORE * relay.cores
        seed = self.options.seed or random.getrandbits(32)
        usual = {"seconds": self.options.seconds, "cars-per-s": pace, "seed": seed}
        outcome = run(relay, usual | load, crash)
        self.all_right &= checks(outcome)[:2] == [0, 0]
        return outcome

    def serve(self, relay: Relay, cars: int, times: float = 1, hog: bool = False) -> bool:
        """Whether the relay was offered the whole load, and served it well."""
        streams, seconds = cars // CARS_PER_STREAM, self.options.seconds
        load = ORDINARY | {"streams": streams, "repairs-per-s": ORDINARY["repairs-per-s"] * times}
        outcome = self.run(relay, load | ({"newcomers": 1, "warm": 1, "hot": HOG} if hog else {}))
        own = outcome.groups[0]
        repairs = own["repairs"]
        print_row(relay.name, cars, f"{own['well_served_streams']} of {own['wanting_streams']}",
                  round(sum(group["datagrams_up"] for group in outcome.groups) / seconds),
                  round(repairs["arrived"] / seconds), f"{share(repairs):.2%}", repairs["p50_ms"],
                  repairs["p99_ms"], f"{share(own['heartbeats']):.1%}", f"{share(own['reports']):.1%}",
                  f"{outcome.cores:.2f}", busiest(outcome), round(outcome.memory_mb), *checks(outcome))
        offered = own["live_streams"] == streams and own["lag_ms_max"] / 1000 < 0.02 * seconds
        return bool(offered and repairs["p99_ms"] < 1 and share(repairs) >= 0.999)

    def cars(self, multiples: tuple[float, ...] = (1,), hog: bool = False) -> None:
        print_heading(*SERVED)
        for cars in self.options.cars:
            for times in multiples:
                for relay in self.relays * self.options.repeats:
                    self.serve(relay, cars, times, hog)

    def flood(self) -> None:
        self.cars(tuple(self.options.times))

    def hog(self) -> None:
        self.cars(hog=True)

    def search(self, relay: Relay) -> int:
        """To within a tenth."""
        good, bad, cars = 0, 0, self.options.cars[0]
        while cars >= 500 and not (good and bad and bad <= 1.1 * good):
            good, bad = (cars, bad) if self.serve(relay, cars) else (good, cars)
            cars = int(round((good * bad) ** 0.5 if good and bad else good * 1.4 if good else bad / 1.4, -1))
        return good

    def most(self) -> None:
        print_heading(*SERVED)
        found = [(relay.name, self.search(relay)) for relay in self.relays * self.options.repeats]
        print("\nThe most cars:", ", ".join(f"{name} {cars:,}" for name, cars in found))

    def failover(self) -> None:
        print_heading("relay", "newcomers", "of them repaired", "the slowest after, s", "delivered to them",
                      "delivered to its own", "their hold p99, ms", "busiest threads", *CHECKS)
        load = ORDINARY | {"streams": self.options.cars[0] // CARS_PER_STREAM,
                           "newcomers": self.options.crowd}
        for kind in self.options.newcomers:
            for relay in self.relays * self.options.repeats:
                relay = replace(relay, listed=kind != "strangers")
                outcome = self.run(relay, load | {"warm": int(kind == "warm")}, "peer")
                own, theirs = outcome.groups
                print_row(relay.name, kind, theirs["live_streams"], f"{theirs['last_first_repair_s']:.2f}",
                          f"{share(theirs['repairs']):.2%}", f"{share(own['repairs']):.2%}",
                          own["repairs"]["p99_ms"], busiest(outcome), *checks(outcome))

    def restart(self) -> None:
        print_heading("relay", "cars", "streams repaired", "the slowest after, s", "delivered",
                      "busiest threads", "MB", *CHECKS)
        for cars in self.options.cars:
            load = RETURNING | {"newcomers": cars // CARS_PER_STREAM, "cars-per-s": cars / 2,
                                "rounds-per-s": self.options.returning_rounds}
            for relay in self.relays * self.options.repeats:
                outcome = self.run(relay, load, "relay")
                [theirs] = outcome.groups
                print_row(relay.name, cars, theirs["live_streams"], f"{theirs['last_first_repair_s']:.2f}",
                          f"{share(theirs['repairs']):.2%}", busiest(outcome), round(outcome.memory_mb),
                          *checks(outcome))

    def listed(self) -> None:
        print_heading("relay", "listed cars", "kB for each", "after a restart")
        for cars, relay in product(self.options.cars, self.relays * self.options.repeats):
            peaks = zip(memory_with_list_mb(relay, cars), memory_with_list_mb(relay, CARS_PER_STREAM))
            print_row(relay.name, cars, *(f"{(full - bare) * 1000 / cars:.2f}" for full, bare in peaks))

    def forward(self, relay: Relay, shape: str, rate: int) -> tuple[int, int] | None:
        """The packets that it delivered for each second and for each CPU-second, unless it was full."""
        packets, offload = SHAPES[shape]
        seconds = self.options.seconds
        outcome = self.run(relay, ROUNDS | {
            "streams": COMPARED_STREAMS, "even": 1, "offload": int(offload), "repair-packets": packets,
            "repairs-per-s": rate * relay.threads / packets / COMPARED_STREAMS})
        repairs = outcome.groups[0]["repairs"]
        delivered = repairs["arrived"] / seconds
        print_row(shape, relay.name, round(repairs["sent"] / seconds), f"{share(repairs):.2%}",
                  repairs["p99_ms"], f"{outcome.cores:.2f}", busiest(outcome),
                  round(delivered / outcome.cores), *checks(outcome))
        return (round(delivered), round(delivered / outcome.cores)) if share(repairs) >= 0.99 else None

    def compare(self) -> None:
        print_heading("repairs", "relay", "offered a second", "delivered", "hold p99, ms", "cores",
                      "busiest threads", "a CPU-second", *CHECKS)
        relays = self.relays + [replace(self.relays[0], name=kind, kind=kind, xdp=False)
                                for kind in self.options.peers]
        peaks: dict[tuple[str, str, int], tuple[int, int]] = {}
        for shape, repeat in product(self.options.shapes, range(self.options.repeats)):
            full: Counter[str] = Counter()
            for rate, relay in product(sorted(self.options.rates), relays):
                if full[relay.name] == FULL_RUNS_MAX:
                    continue
                carried = self.forward(relay, shape, rate)
                full[relay.name] = 0 if carried else full[relay.name] + 1
                if carried:
                    peaks[shape, relay.name, repeat] = carried
        print_heading("peak of", "relay", "a second", "a CPU-second")
        for (shape, name, _), carried in sorted(peaks.items()):
            print_row(shape, name, *carried)


PARTS: dict[str, Callable[[Bench], None]] = {
    "cars": Bench.cars, "most": Bench.most, "flood": Bench.flood, "hog": Bench.hog,
    "failover": Bench.failover, "restart": Bench.restart, "listed": Bench.listed, "compare": Bench.compare}


def main() -> None:
    def program(path: str) -> Path:
        return Path(path).resolve()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--cores", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4),
                        help="the relay's (default: a quarter of ours)")
    parser.add_argument("--cars", nargs="+", type=int,
                        help="the search and the failover take the first (default: 5,000 for each core)")
    parser.add_argument("--times", nargs="+", type=float, default=[2, 4, 8], help="the floods' multiples")
    parser.add_argument("--crowd", type=int, default=10_000, help="streams that fail over")
    parser.add_argument("--newcomers", nargs="+", choices=NEWCOMERS, default=NEWCOMERS)
    parser.add_argument("--returning-rounds", type=float, default=ROUNDS["rounds-per-s"] / 2,
                        help="a second, for each stream after a restart (default: every other one)")
    parser.add_argument("--peers", nargs="*", choices=["coturn", "bare"], default=["coturn", "bare"])
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--rates", nargs="+", type=int,
                        default=[round(50_000 * 1.2**step) for step in range(10)],
                        help="compared packets a second, for each thread that serves cars")
    parser.add_argument("--cars-per-s", type=int, help="how fast cars connect before a run")
    parser.add_argument("--seconds", type=float, default=5, help="measured in each run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, help="of the traffic (default: a new one for each run)")
    parser.add_argument("--sidelink", type=program, default=Relay.program, help="the build to measure")
    parser.add_argument("--set", nargs="+", default=[], metavar="LINE", help="for its config file")
    parser.add_argument("--against", type=program, metavar="SIDELINK", nargs="+", default=[],
                        help="builds that take turns with it, each with its own relay_load beside it")
    parser.add_argument("--datapaths", nargs="+", choices=["sockets", "xdp"], default=["sockets"])
    parser.add_argument("--profile", type=program, metavar="FILE", help="for `perf record` of the last run")
    parser.add_argument("--link", choices=["cable", "loopback"], default="cable")
    parser.add_argument("--queue", default="pfifo limit 1000", help="the cable's, in the words of tc")
    parser.add_argument("--crowded", action="store_true", help="the load and the other sites share its cores")
    options = parser.parse_args()
    if options.link == "cable":
        enter_own_namespace()
    elif "xdp" in options.datapaths:
        parser.error("AF_XDP needs the cable")
    options.cars = options.cars or [5_000 * options.cores]

    bench = Bench(options)
    for name in options.only:
        PARTS[name](bench)
    if not bench.all_right:
        raise SystemExit("A repair or a bill was wrong.")


if __name__ == "__main__":
    main()
