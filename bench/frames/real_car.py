#!/usr/bin/env python3
"""Shows whether real processes earn what the simulator charges on real-street.toml.

It sends a clip through the built-in encoder under `run`, and stand-in frames under `sim`. Both meet the same
fades, bursts and delays, so the difference between them is far less noisy than either. A convoy needs about
one idle core.
"""

import argparse
import statistics
import sys
from pathlib import Path
from typing import Any

from figures import ROOT, Variant, pick, run, scenario


def street(arguments: argparse.Namespace, video: str) -> Variant:
    convoys = f"[[convoys]]\ncount = {arguments.convoys}\nreceivers = {arguments.receivers}\n"
    edited = scenario("real-street").edited(r"built_in = true.*", f"{video}\n\n{convoys}")
    return edited.with_options("--adaptive", arguments.adaptive)


def describe(name: str, summary: Any) -> str:
    frames = summary["frames"]
    lines = [f"{name}: {100 * frames['missed_share']:.2f}% missed, "
             f"{100 * frames['ceiling']['direct_only_missed_share']:.2f}% damaged, "
             f"{100 * pick(summary, 'cellular.share'):.2f}% cellular, "
             f"harness lag {pick(summary, 'harness_lag_ms_p99'):.2f} ms"]
    for kind, stages in frames["stages_ms"].items():
        lines.append(f"  {kind}, in ms: " + ", ".join(f"{stage} {ms:.2f}" for stage, ms in stages.items()))
    causes = list(frames["causes_outside_bursts"].items())[:6]
    lines.append("  missed outside bursts: "
                 + ", ".join(f"{cause} {100 * count / frames['due']:.2f}%" for cause, count in causes))
    return "\n".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path, help="an MP4 file of 1280 by 720")
    parser.add_argument("--seeds", type=int, nargs="+", default=[7001])
    parser.add_argument("--convoys", type=int, default=8)
    parser.add_argument("--receivers", type=int, choices=[1, 2, 3], default=1)
    parser.add_argument("--adaptive", choices=["on", "off"], default="off")
    parser.add_argument("--duration", type=float, default=120, help="seconds")
    parser.add_argument("--program", type=Path, default=ROOT / "build/release/sidelink")
    arguments = parser.parse_args()
    if not arguments.clip.is_file():
        parser.error(f"{arguments.clip}: no such file")

    missed: dict[str, list[float]] = {"sim": [], "run": []}
    passed = True
    for seed in arguments.seeds:
        for engine, video in (("sim", "built_in = true"), ("run", f'file = "{arguments.clip.resolve()}"')):
            arguments.engine = engine
            summary = run(arguments, street(arguments, video), seed)
            print(describe(f"seed {seed}, {engine}", summary), flush=True)
            missed[engine].append(100 * pick(summary, "frames.missed_share"))
            passed = passed and summary["passed"]
    simulated, real = (statistics.mean(shares) for shares in missed.values())
    print(f"{real:.3f} percent missed in real time, {real - simulated:+.3f} points from the simulator")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
