#!/usr/bin/python3
"""Finds the settings with which GStreamer and SRT miss the fewest frames on a scenario, for compare.py.

It tries each value of one setting after another, and keeps the best so far. Every trial has the same links,
on a seed that compare.py does not use. The result is added to tunings.json.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor

from compare import TUNINGS, Conditions, Subject, Tuning, name_of, peer_figures
from peer_report import CAP_DEFAULT, MODES

# The search begins with the first value of each.
CHOICES = {
    "gstreamer": {
        "rtx-delay": [6, 0, 2, 3, 4, 5, 8, 10],
        "rtx-delay-reorder": [0, 1, 2, 3, 5],
        "rtx-next-seqnum": [1, 0],
    },
    "srt": {
        "packet-life-ms": [25, 6, 8, 10, 12, 15, 19],
        "reorder-packets": [0, 1, 2, 4, 8],
        "latency-ms": [30, 20, 42],
        "periodic-requests": [0, 1],
    },
}


def tune(options: argparse.Namespace, scenario: Subject, system: str) -> Tuning:
    conditions = Conditions(options.mode, CAP_DEFAULT, [options.seed], options.duration)
    convoys = scenario.convoys()[:options.convoys]

    def missed(tuning: Tuning) -> float:
        row = peer_figures(scenario.path, convoys, system, tuning, conditions, len(convoys))
        print(f"{scenario.name}, {system}, {tuning}: {row['missed']:.2%} missed, "
              f"{row['cellular']:.1%} cellular", flush=True)
        return float(row["missed"])

    best = {name: values[0] for name, values in CHOICES[system].items()}
    missed_best = missed(best)
    for name, values in CHOICES[system].items():
        trials = [best | {name: value} for value in values[1:]]
        with ThreadPoolExecutor(options.jobs) as pool:
            for trial, share in zip(trials, pool.map(missed, trials)):
                if share < missed_best:
                    best, missed_best = trial, share
    return best


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Subject.parse, help="FILE, or FILE:N for its group N")
    parser.add_argument("--mode", choices=MODES, default="direct")
    parser.add_argument("--only", nargs="+", choices=CHOICES, default=list(CHOICES))
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--convoys", type=int, default=12, help="streams in each trial")
    parser.add_argument("--duration", type=float, default=30, help="seconds a stream")
    parser.add_argument("--jobs", type=int, default=1, help="trials at a time")
    options = parser.parse_args()
    for scenario in options.scenarios:
        for system in options.only:
            found = {name_of(scenario, system, options.mode, CAP_DEFAULT): tune(options, scenario, system)}
            tunings = json.loads(TUNINGS.read_text()) | found
            TUNINGS.write_text(json.dumps(tunings, indent=1, sort_keys=True) + "\n")


if __name__ == "__main__":
    main()
