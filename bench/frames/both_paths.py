#!/usr/bin/env python3
"""Compares both paths with cellular alone and with the radio alone, in a Markdown table."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from statistics import mean
from typing import Any

from figures import ROOT, Variant, pick, run, scenario

WAYS = {"cellular": (), "radio": ("--direct-resend", "on", "--repair", "off"),
        "both": ("--direct-resend", "on")}
HEADINGS = ["street", "missed: cellular alone", "radio alone", "both paths", "small frames",
            "cellular bytes: alone, both", "kB for each frame that cellular saves",
            "lost beacons: alone, both"]


def streets() -> dict[str, Variant]:
    real = scenario("real-street").with_options("--duration", "60")
    real = real.edited("count = 60", "count = 30").edited("count = 60", "count = 20")
    busy = scenario("busy-street").with_options("--duration", "20")
    fewer = busy.edited("count = 100", "count = 30")
    for _ in range(4):
        fewer = fewer.edited("count = 24", "count = 6")

    def with_convoys(variant: Variant, keys: str) -> Variant:
        return variant.edited(r"\[\[convoys\]\].*", f"[[convoys]]\n{keys}\n")

    def shaped(direct: str) -> Variant:
        street = with_convoys(scenario("real-street"), f"count = 12\ndirect = {{{direct}}}")
        return street.with_options("--adaptive", "on", "--duration", "40")

    def beacons(keys: str) -> Variant:
        return with_convoys(busy, f"beacons = true\nstart_s = [0, 3]\n{keys}")

    return {
        "real-street, fixed size": real,
        "real-street": real.with_options("--adaptive", "on"),
        "bursts strike receivers": shaped("at_receiver = 0.5"),
        "scattered loss": shaped("fade_loss = 0.04, fade_ms = 0.1, burst_loss = 0, shared = 0"),
        **{f"crowding {level}": shaped(f"crowding = {level}") for level in (0.1, 0.2, 0.3, 0.5)},
        "busy-street": fewer,
        "three streams and beacons": beacons("count = 18\nchannel = 3"),
        "a road with beacons": beacons("count = 20\nchannel = 10\nroad_spacing_m = 400"),
    }


def row(name: str, cellular: list[Any], radio: list[Any], both: list[Any]) -> list[str]:
    def average(summaries: list[Any], key: str) -> float:
        return mean(pick(summary, key) for summary in summaries)

    def missed(summaries: list[Any]) -> str:
        groups = [f"groups.{group}." for group in range(len(summaries[0]["groups"]))]
        parts = [""] if name == "busy-street" else groups
        return ", ".join(f"{100 * average(summaries, part + 'frames.missed_share'):.2f}" for part in parts)

    def before_and_after(key: str) -> str:
        return ", ".join(f"{100 * average(way, key):.1f}" for way in (cellular, both) if average(way, key))

    saved = average(both, "frames.shown") - average(radio, "frames.shown")
    return [name, missed(cellular), missed(radio), missed(both),
            f"{100 * average(both, 'frames.small_share'):.1f}",
            before_and_after("cellular.share"),
            f"{average(both, 'cellular.bytes') / saved / 1000:.0f}" if saved > 0 else "none saved",
            before_and_after("direct.beacon_loss")]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("streets", nargs="*", default=["*"], help="patterns for the rows' names")
    parser.add_argument("--also", type=Path, action="append", default=[], help="another scenario")
    parser.add_argument("--seeds", type=int, nargs="+", default=list(range(550001, 550007)))
    parser.add_argument("--engine", choices=["sim", "run"], default="sim")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--program", type=Path, default=ROOT / "build/release/sidelink")
    parser.set_defaults(duration=None)
    arguments = parser.parse_args()
    rows = streets() | {path.stem: Variant(path.resolve()) for path in arguments.also}
    rows = {name: rows[name] for name in rows if any(fnmatch(name, each) for each in arguments.streets)}
    if not rows:
        sys.exit(f"no street has such a name; there are: {'; '.join(streets())}")

    broken = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        runs = {name: [[pool.submit(run, arguments, variant.with_options(*options), seed)
                        for seed in arguments.seeds]
                       for options in WAYS.values()] for name, variant in rows.items()}
        print(f"| {' | '.join(HEADINGS)} |\n|{' --- |' * len(HEADINGS)}")
        for name, ways in runs.items():
            summaries = [[each.result() for each in way] for way in ways]
            broken += sum(not summary["passed"] for way in summaries for summary in way)
            print(f"| {' | '.join(row(name, *summaries))} |", flush=True)
    print(f"\n{broken} runs broke a promise")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
