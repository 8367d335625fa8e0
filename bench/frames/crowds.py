#!/usr/bin/env python3
"""Missed frames, blank views and lost beacons on roads and in jams. Prints a Markdown table.

A pair of figures is for cellular alone, and then for both paths. Each is the mean over the seeds.
"""

import argparse
import json
import statistics
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from figures import ROOT, Variant, pick, run, scenario


def with_keys(variant: Variant, table: str, lines: str) -> Variant:
    return variant.edited(rf"(\[+{table}\]+\n)", rf"\1{lines}\n")


def on_nr(variant: Variant) -> Variant:
    return variant.edited(r"\Z", "\n[direct.nr_v2x]\nbandwidth_mhz = 20\n")


def cases() -> dict[str, Variant]:
    jam, passing = scenario("jam"), scenario("passing")
    return {
        "passing": passing,
        "passing-nr": on_nr(passing),
        "passing-3%": with_keys(passing, "direct", "station_share = 0.03"),
        "jam": jam,
        "jam-nr": on_nr(jam),
        "jam-3%": with_keys(jam, "direct", "station_share = 0.03"),
        "jam-urgent": with_keys(jam, "convoys", "urgent_share = 0.33"),
        "jam-dense": jam.edited(r"count = 3\n.*channel = 3", "count = 33\nchannel = 33"),
    }


def percent(key: str) -> Callable[[Any], float]:
    return lambda summary: 100 * pick(summary, key)


def missed_of_sent(summary: Any) -> float:
    sent = 1 - pick(summary, "frames.unsent_share")
    return 100 - 100 * (1 - pick(summary, "frames.missed_share")) / sent if sent else 0


COLUMNS: dict[str, tuple[Callable[[Any], float], int]] = {
    "missed": (percent("frames.missed_share"), 1),
    "missed of those sent": (missed_of_sent, 1),
    "blank": (percent("frames.blank_share"), 1),
    "beacons lost": (percent("direct.beacon_loss"), 1),
    "Mbps": (lambda summary: pick(summary, "video.mbps_mean"), 2),
    "PSNR, dB": (lambda summary: float(summary["frames"].get("psnr_db_mean") or 0), 1),
    "urgent first picture, p90 ms": (lambda summary: pick(summary, "frames.urgent_first_ms_p90"), 0),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"all, or some of {', '.join(cases())}".replace("%", "%%"))
    parser.add_argument("--clip", type=Path, help="a real clip, in place of generated frames")
    parser.add_argument("--fixed", action="store_true", help="frames may not shrink")
    parser.add_argument("--engine", choices=["sim", "run"], default="sim")
    parser.add_argument("--seeds", type=int, nargs="+", default=[301, 302])
    parser.add_argument("--duration", type=float, help="seconds, in place of 90")
    parser.add_argument("--jobs", type=int, default=4, help="runs at a time")
    parser.add_argument("--program", type=Path, default=ROOT / "build/release/sidelink")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if unknown := set(arguments.cases) - set(cases()):
        sys.exit(f"no case is named {unknown.pop()}; there are {', '.join(cases())}")
    chosen = {name: cases()[name] for name in arguments.cases or cases()}
    for name, variant in chosen.items():
        if arguments.clip:
            variant = variant.edited("built_in = true", f"file = {json.dumps(str(arguments.clip.resolve()))}")
        chosen[name] = variant.with_options("--adaptive", "off") if arguments.fixed else variant

    print("| case |", " | ".join(COLUMNS), "| runs with a violation |\n|" + " --- |" * (len(COLUMNS) + 2))
    broken = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        runs = {name: [[pool.submit(run, arguments, variant.with_options("--direct-resend", resend), seed)
                        for seed in arguments.seeds] for resend in ("off", "on")]
                for name, variant in chosen.items()}
        for name, futures in runs.items():
            modes = [[each.result() for each in mode] for mode in futures]
            cells = [", ".join(f"{statistics.mean(map(figure, mode)):.{digits}f}" for mode in modes)
                     for figure, digits in COLUMNS.values()]
            failed = sum(not summary["passed"] for mode in modes for summary in mode)
            broken += failed
            print(f"| `{name}` |", " | ".join(cells), f"| {failed} |", flush=True)
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
