#!/usr/bin/python3
"""Runs sidelink, GStreamer and SRT through the same emulated links and seeds, and tabulates missed frames.

One group of each scenario's convoys is compared, with frames of fixed size: the first, or group N of FILE:N.
The peers have the settings that tune.py found for it, if any. The first scenario is also run
at other caps, for the plot. Rows that are not run again keep their last published results. sidelink is run
wherever a peer has a row, with that row's seeds and duration, so `--only sidelink` refreshes our side.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from peer_report import CAP_DEFAULT, CAPS, MODES, Row, plot, table

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder  # noqa: E402

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build/release"
PUBLISHED = ROOT / "bench/peers/results.json"
TUNINGS = ROOT / "bench/peers/tunings.json"
PLOT = "missed-frames-by-cap.svg"
SYSTEMS = {"gstreamer": "GStreamer", "srt": "SRT", "sidelink": "sidelink"}
SUBJECTS = [("street-single.toml", 0), ("street.toml", 0), ("real-street.toml", 0), ("real-street.toml", 1)]
PEER_FLAGS = {"direct": "", "cellular": "--requests-over-cellular", "resend": "--direct-resend"}
OWN_FLAGS = {"direct": "", "cellular": "--set request_copy=off", "resend": "--direct-resend on"}

Tuning = dict[str, int]


@dataclass(frozen=True)
class Subject:
    """One group of a scenario's convoys."""

    path: Path
    group: int

    @staticmethod
    def parse(text: str) -> "Subject":
        path, _, group = text.rpartition(":")
        subject = Subject(Path(path), int(group)) if group.isdigit() else Subject(Path(text), 0)
        if not subject.path.is_file():
            raise argparse.ArgumentTypeError(f"{subject.path}: no such file")
        if subject.group >= len(subject.counts()):
            raise argparse.ArgumentTypeError(f"{subject.path} has no group {subject.group}")
        return subject

    @property
    def name(self) -> str:
        return f"{self.path.stem}:{self.group}" if self.group else self.path.stem

    def counts(self) -> list[int]:
        groups = tomllib.loads(self.path.read_text("utf-8-sig")).get("convoys", [{}])
        return [group.get("count", 20) for group in groups]

    def convoys(self) -> range:
        counts = self.counts()
        return range(sum(counts[:self.group]), sum(counts[:self.group + 1]))


@dataclass
class Conditions:
    """What the rows that stand side by side have in common."""

    mode: str
    cap: int
    seeds: list[int]
    duration: float | None

    def flags(self, seed: int) -> list[str]:
        flags = [f"--seed={seed}", f"--budget-percent={self.cap}"]
        return flags + ([f"--duration={self.duration}"] if self.duration else [])


def peer_figures(scenario: Path, convoys: range, system: str, tuning: Tuning, conditions: Conditions,
                 streams: int) -> Row:
    starting = threading.Lock()

    def one_stream(job: tuple[int, int]) -> Any:
        command = [BUILD / "peer_stream", scenario, f"--peer={system}", f"--convoy={job[1]}"]
        command += conditions.flags(job[0]) + PEER_FLAGS[conditions.mode].split()
        command += [f"--set={name}={value}" for name, value in tuning.items()]
        # SRT sets its playout clock from its handshake, which a crowd of starting processes would delay.
        with starting:
            time.sleep(0.1)
        return json.loads(subprocess.check_output([str(word) for word in command]))

    total: Counter[str] = Counter()
    with ThreadPoolExecutor(streams) as pool:
        for counts in pool.map(one_stream, [(seed, i) for seed in conditions.seeds for i in convoys]):
            total.update(counts)
    return {
        "frames": total["frames"],
        "missed": total["missed_at_socket"] / total["frames"],
        "missed_unrepaired": total["missed_unrepaired"] / total["frames"],
        "missed_at_application": total["missed_at_application"] / total["frames"],
        "cellular": total["cellular_bytes"] / total["stream_bytes"],
        "late": total["late_bytes"] / max(total["repair_bytes"], 1),
        "spurious": total["spurious_bytes"] / max(total["repair_bytes"], 1),
        "extra_airtime": total["resent_bytes"] / total["stream_bytes"],
        "datagrams_over_1_ms_late": total["datagrams_lagging"] / total["datagrams"],
    }


def sidelink_figures(options: argparse.Namespace, scenario: Subject, conditions: Conditions) -> Row:
    def one_run(seed: int) -> Any:
        with run_folder() as out:
            command = [str(BUILD / "sidelink"), options.engine, str(scenario.path), "--out", out]
            command += conditions.flags(seed) + OWN_FLAGS[conditions.mode].split()
            # A run that breaks a promise fails here, and gives no figure.
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            summary = json.loads((Path(out) / "summary.json").read_text())
            return summary["groups"][scenario.group] | {"direct": summary["direct"]}

    runs = [one_run(seed) for seed in conditions.seeds]

    def mean(part: str, key: str) -> float:
        return sum(float(run[part][key]) for run in runs) / len(runs)

    frames = sum(run["frames"]["due"] for run in runs)
    rescued = sum(run["frames"]["rescued"] + run["frames"]["resent"] for run in runs)
    return {
        "engine": options.engine,
        "frames": frames,
        "missed": mean("frames", "missed_share"),
        "missed_unrepaired": mean("frames", "missed_share") + rescued / frames,
        "cellular": mean("cellular", "share"),
        "late": mean("cellular", "late_share"),
        "spurious": mean("cellular", "spurious_share"),
        "extra_airtime": mean("direct", "extra_airtime_share"),
    }


def name_of(scenario: Subject, system: str, mode: str, cap: int) -> str:
    return f"{scenario.name}, {SYSTEMS[system]}, {mode}, {cap}%"


def measure(options: argparse.Namespace, rows: dict[str, Row]) -> None:
    """Adds to `rows` and saves them after each one, since the whole takes over an hour."""
    tunings = json.loads(TUNINGS.read_text())
    plan = [(scenario, mode, CAP_DEFAULT) for scenario in options.scenarios for mode in options.modes]
    if "direct" in options.modes:
        plan += [(options.scenarios[0], "direct", cap) for cap in options.caps if cap != CAP_DEFAULT]
    for scenario, mode, cap in plan:
        for system in (system for system in SYSTEMS if system in options.only):
            name = name_of(scenario, system, mode, cap)
            peer = rows.get(name_of(scenario, "gstreamer", mode, cap)) or rows.get(
                name_of(scenario, "srt", mode, cap))
            if (options.resume and name in rows) or (system == "sidelink" and peer is None):
                continue
            print(name, flush=True)
            if system == "sidelink" and peer is not None:
                conditions = Conditions(mode, cap, peer["seeds"], peer.get("duration"))
                row = sidelink_figures(options, scenario, conditions)
            else:
                conditions = Conditions(mode, cap, options.seeds, options.duration)
                tuning = tunings.get(name_of(scenario, system, mode, CAP_DEFAULT), {})
                row = peer_figures(scenario.path, scenario.convoys(), system, tuning, conditions,
                                   options.streams)
            rows[name] = {"scenario": scenario.name, "system": SYSTEMS[system], **asdict(conditions),
                          "load": round(os.getloadavg()[0], 1)}
            rows[name] |= {key: round(v, 5) if isinstance(v, float) else v for key, v in row.items()}
            lines = [f" {json.dumps(key)}: {json.dumps(value)}" for key, value in rows.items()]
            (options.out / PUBLISHED.name).write_text("{\n" + ",\n".join(lines) + "\n}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Subject.parse,
                        default=[Subject(ROOT / "scenarios" / name, group) for name, group in SUBJECTS])
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--caps", nargs="+", type=int, default=CAPS, help="for the first scenario")
    parser.add_argument("--only", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1001], help="for the peers' rows")
    parser.add_argument("--duration", type=float, help="seconds a stream, for the peers' rows")
    parser.add_argument("--engine", choices=["run", "sim"], default="run", help="for sidelink's rows")
    parser.add_argument("--streams", type=int, default=4 * len(os.sched_getaffinity(0)),
                        help="how many of a peer's streams run at once")
    parser.add_argument("--out", type=Path, default=ROOT / "out/peers")
    parser.add_argument("--resume", action="store_true", help="run only the rows that --out still lacks")
    parser.add_argument("--publish", action="store_true", help="also keep the rows in results.json")
    options = parser.parse_args()

    options.out.mkdir(parents=True, exist_ok=True)
    earlier = options.out / PUBLISHED.name if options.resume else PUBLISHED
    rows = json.loads(earlier.read_text()) if earlier.exists() else {}
    measure(options, rows)
    text = table(list(rows.values()))
    plot([row for row in rows.values() if row["scenario"] == options.scenarios[0].name], options.out / PLOT)
    print(f"\n{text}\nThe figures and the plot are in {options.out}.")
    if options.publish:
        shutil.copy(options.out / PUBLISHED.name, PUBLISHED)


if __name__ == "__main__":
    main()
