#!/usr/bin/env python3
"""Measures missed frames, and what they cost, on the reference scenarios. Prints Markdown tables.

Every figure is the mean over the seeds, with the worst seed beside it. A ratio compares with the same seed.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder  # noqa: E402

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Variant:
    """A scenario file, with some of its text replaced and some options added."""

    path: Path
    edits: tuple[tuple[str, str], ...] = ()
    options: tuple[str, ...] = ()

    def edited(self, pattern: str, text: str) -> "Variant":
        return replace(self, edits=(*self.edits, (pattern, text)))

    def with_options(self, *options: str) -> "Variant":
        return replace(self, options=(*self.options, *options))

    def unrepaired(self) -> "Variant":
        return replace(self, options=("--repair", "off"))

    def text(self) -> str:
        text = self.path.read_text(encoding="utf-8-sig")
        for pattern, replacement in self.edits:
            text, count = re.subn(pattern, replacement, text, count=1, flags=re.DOTALL)
            if count == 0:
                sys.exit(f"{self.path} has nothing that matches {pattern}")
        # The copy is run from another folder.
        return re.sub(
            r'"([^"]+\.(?:csv|mp4))"', lambda found: json.dumps(str(self.path.parent / found[1])), text
        )


@dataclass(frozen=True)
class Figure:
    """One number of summary.json, perhaps over the same number of another variant."""

    label: str
    variant: Variant
    key: str
    over: Variant | None = None
    percent: bool = False


def scenario(name: str) -> Variant:
    return Variant(ROOT / "scenarios" / f"{name}.toml")


def ratio(label: str, variant: Variant, key: str = "frames.missed_share") -> Figure:
    return Figure(label, variant, key, variant.unrepaired())


def share(label: str, variant: Variant, key: str) -> Figure:
    return Figure(label, variant, key, percent=True)


def street_figures(name: str) -> list[Figure]:
    street = scenario(name)
    return [
        share(f"`{name}`, missed with no repair", street.unrepaired(), "frames.missed_share"),
        share(f"`{name}`, missed", street, "frames.missed_share"),
        ratio(f"`{name}`, ratio", street),
        ratio(f"`{name}`, frozen time over that with no repair", street, "frames.frozen_share"),
        share(f"`{name}`, cellular bytes", street, "cellular.share"),
        share(f"`{name}`, late share of repair bytes", street, "cellular.late_share"),
        share(f"`{name}`, spurious share of repair bytes", street, "cellular.spurious_share"),
    ]


def real_car_figures() -> list[Figure]:
    return [
        share(f"`{street}`, {receivers}, {size}, {name}",
              scenario(street).with_options("--adaptive", adaptive), f"groups.{group}.{key}")
        for street in ("real-street", "equipped-street")
        for name, key in (("missed", "frames.missed_share"), ("cellular bytes", "cellular.share"))
        for size, adaptive in (("fixed size", "off"), ("adaptive", "on"))
        for group, receivers in enumerate(("one receiver", "three receivers"))
    ]


def hard_figures() -> list[Figure]:
    reorder, slow, handoff = scenario("reorder"), scenario("slow-cellular"), scenario("handoff")
    in_order = reorder.edited(r"reorder_share = [\d.]+", "reorder_share = 0")
    parked = handoff.edited(r"handoff_every_s = \[.*?\]", "")
    return [
        share("`reorder` without loss, repair bytes", reorder, "groups.0.cellular.repair_share"),
        Figure(
            "`reorder` with loss, bytes over those in order", reorder, "groups.1.cellular.bytes", in_order
        ),
        Figure(
            "`reorder` with loss, missed over those in order",
            reorder,
            "groups.1.frames.missed_share",
            in_order,
        ),
        ratio("`slow-cellular`, ratio", slow),
        share("`slow-cellular`, late repair bytes", slow, "cellular.late_share_of_stream"),
        Figure(
            "`short-sessions`, first frame outside bursts, p99 ms",
            scenario("short-sessions"),
            "frames.first_ms_p99_outside_bursts",
        ),
        ratio("`pass-through`, ratio", scenario("pass-through")),
        Figure("`handoff`, missed over those without handoffs", handoff, "frames.missed_share", parked),
        share("`handoff`, bytes that are not repairs", handoff, "cellular.control_share"),
        Figure("`faults`, slowest failover, ms", scenario("faults"), "failover_ms_max"),
    ]


def crowded(variant: Variant, crowding: float) -> Variant:
    has_table = "[direct]" in variant.text()
    return variant.edited(r"\[direct\]" if has_table else r"\Z", f"\n[direct]\ncrowding = {crowding}\n")


def run(arguments: argparse.Namespace, variant: Variant, seed: int, wrapper: Sequence[str] = (),
        threads: int = 1) -> Any:
    # A run that breaks a promise keeps its records, and still gives its figures.
    with suppress(subprocess.CalledProcessError), run_folder() as folder:
        path = Path(folder) / variant.path.name
        path.write_text(variant.text())
        command = [
            *wrapper,
            str(arguments.program),
            arguments.engine,
            str(path),
            "--out",
            f"{folder}/out",
            "--seed",
            str(seed),
        ]
        command += ["--threads", str(threads)] if arguments.engine == "sim" else []
        command += ["--duration", str(arguments.duration)] if arguments.duration else []
        done = subprocess.run([*command, *variant.options], capture_output=True, text=True, check=False)
        if done.returncode not in (0, 1):
            sys.exit(f"{variant.path.name}, seed {seed}: {done.stderr}")
        if done.returncode == 1:
            print(f"VIOLATION in {variant}, seed {seed}:\n{done.stdout}", file=sys.stderr)
        summary = json.loads((Path(folder) / "out" / "summary.json").read_text())
        done.check_returncode()
    return summary


def pick(summary: Any, key: str) -> float:
    for part in key.split("."):
        summary = summary[int(part) if part.isdigit() else part]
    return float(summary or 0)


def row(figure: Figure, seeds: list[int], summary: Callable[[Variant, int], Any]) -> str:
    values = [pick(summary(figure.variant, seed), figure.key) for seed in seeds]
    mean = statistics.mean(values)
    if figure.over:
        others = [pick(summary(figure.over, seed), figure.key) for seed in seeds]
        mean /= statistics.mean(others)
        values = [value / other for value, other in zip(values, others) if other > 0]
    shown = [
        f"{100 * x:.3g}%" if figure.percent else f"{x:.4g}" if x > 99 else f"{x:.3f}"
        for x in (mean, max(values))
    ]
    return f"| {figure.label} | {shown[0]} | {shown[1]} |"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "tables", nargs="*", default=["streets", "hard"], help="streets, real or hard"
    )
    parser.add_argument("--engine", choices=["sim", "run"], default="sim")
    parser.add_argument("--seeds", type=int, nargs="+", default=[7001, 7002, 7003, 7004])
    parser.add_argument("--duration", type=float, help="seconds, in place of each scenario's own")
    parser.add_argument(
        "--jobs", type=int, default=4, help="runs at a time; allow 4 cores for each under `run`"
    )
    parser.add_argument("--program", type=Path, default=ROOT / "build/release/sidelink")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    tables = {
        "streets": street_figures("street-single") + street_figures("street"),
        "real": real_car_figures(),
        "hard": hard_figures(),
    }
    if unknown := set(arguments.tables) - set(tables):
        sys.exit(f"no table is named {unknown.pop()}; there are {', '.join(tables)}")

    runs: dict[tuple[Variant, int], Future[Any]] = {}
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for figure in (figure for name in arguments.tables for figure in tables[name]):
            for key in (
                (variant, seed)
                for variant in (figure.variant, figure.over)
                if variant
                for seed in arguments.seeds
            ):
                if key not in runs:
                    runs[key] = pool.submit(run, arguments, *key)
        for name in arguments.tables:
            print(f"\n| `{arguments.engine}` | mean | worst seed |\n| --- | --- | --- |")
            for figure in tables[name]:
                print(
                    row(figure, arguments.seeds, lambda variant, seed: runs[variant, seed].result()),
                    flush=True,
                )
    summaries = [each.result() for each in runs.values()]
    broken = sum(not summary["passed"] for summary in summaries)
    lag = max(summary["harness_lag_ms_p99"] for summary in summaries)
    print(f"\n{len(summaries)} runs, {broken} with a violation; harness lag at most {lag:.2f} ms at p99")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
