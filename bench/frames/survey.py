#!/usr/bin/env python3
"""Simulates the reference scenarios at full length on one seed, and prints a line for each run.

A line has the shares missed, frozen and blank; with adaptive frames, the small share and the mean Mbps; and
then the scenario's own figures. Shares are in percent. It measures the checkout that it is started in, so
an older commit can be measured with this same file. The whole takes about 25 minutes of one core.
"""

import argparse
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from figures import Variant, crowded, pick, run

OWN_FIGURES = {
    "street": "cellular.share cellular.late_share",
    "street-single": "cellular.share cellular.late_share",
    "flood": "groups.0.cellular.late_share groups.1.frames.missed_share",
    "measured": "groups.0.frames.missed_share",
    "scattered": "groups.1.frames.missed_share groups.1.cellular.late_share",
    "handoff": "cellular.control_share",
    "faults": "failover_ms_max",
    "short-sessions": "frames.first_ms_p99_outside_bursts",
    "slowing-cell": "cellular.late_share_of_stream",
    "thin-uplink": "cellular.late_share",
    "stuttering-relay": "groups.0.frames.missed_share groups.1.frames.missed_share",
}
ALSO_UNREPAIRED = ("street", "street-single", "flood", "measured", "scattered")
VIEW = "frames.missed_share frames.frozen_share frames.blank_share"
SMALL = "frames.small_share video.mbps_mean"
MORE_FAULT_SEEDS = 5


@dataclass(frozen=True)
class Job:
    name: str
    variant: Variant
    keys: str
    seed_offset: int = 0


def jobs_of(name: str, variant: Variant, fixed_only: bool) -> list[Job]:
    sources = {name: (variant, VIEW)}
    if not fixed_only:
        sources[f"{name}/adaptive"] = (variant.with_options("--adaptive", "on"), f"{VIEW} {SMALL}")
    jobs = []
    for label, (source, keys) in sources.items():
        jobs.append(Job(label, source, f"{keys} {OWN_FIGURES[name]}"))
        if name in ALSO_UNREPAIRED:
            jobs.append(Job(f"{label}/unrepaired", source.with_options("--repair", "off"),
                            "frames.missed_share frames.frozen_share"))
        if name == "street":
            resending = source.with_options("--direct-resend", "on")
            jobs += [Job(f"{label}/resend-{crowding}", crowded(resending, crowding), "frames.missed_share")
                     for crowding in (0, 0.1)]
    if name == "handoff":
        jobs.append(Job("handoff/parked", variant.edited(r"handoff_every_s = \[.*?\]", ""),
                        "frames.missed_share"))
    if name == "flood":
        jobs.append(Job("flood/calm", variant.edited(r"\[\[events\]\].*", ""),
                        "groups.1.frames.missed_share"))
    if name == "faults":
        jobs += [Job(f"faults+{10 * i}", variant, "failover_ms_max", 10 * i)
                 for i in range(1, MORE_FAULT_SEEDS + 1)]
    return jobs


def cell(summary: Any, key: str) -> str:
    try:
        value = pick(summary, key)
    except KeyError:  # an older program does not report it
        return "-"
    return f"{value:.0f}" if "_ms_" in key else f"{value * (100 if 'share' in key else 1):.2f}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter,
                                     epilog="\n".join(f"{k}: {v}" for k, v in OWN_FIGURES.items()))
    parser.add_argument("--seed", type=int, default=81001)
    parser.add_argument("--duration", type=float, help="seconds, in place of each scenario's own")
    parser.add_argument("--fixed-only", action="store_true", help="leave out adaptive frames")
    parser.add_argument("--also", type=Path, help="a folder with scenarios that the checkout lacks")
    parser.set_defaults(program=Path.cwd() / "build/release/sidelink", engine="sim")
    arguments = parser.parse_args()

    jobs = []
    for name in OWN_FIGURES:
        paths = [folder / f"{name}.toml" for folder in (Path("scenarios"), arguments.also) if folder]
        if path := next(filter(Path.exists, paths), None):
            jobs += jobs_of(name, Variant(path.resolve()), arguments.fixed_only)
        else:
            print(f"{name} is left out: it has no file")
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        runs = [pool.submit(run, arguments, job.variant, arguments.seed + job.seed_offset) for job in jobs]
    summaries = [each.result() for each in runs]
    for job, summary in zip(jobs, summaries):
        verdict = [] if summary["passed"] else ["VIOLATION"]
        print(job.name, *(cell(summary, key) for key in job.keys.split()), *verdict)
    return 0 if all(summary["passed"] for summary in summaries) else 1


if __name__ == "__main__":
    sys.exit(main())
