#!/usr/bin/env python3
"""Missed frames on NR-V2X beside 802.11p, in virtual time."""
import argparse
import json
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean
from typing import Any

SCENARIO = (Path(__file__).parents[2] / "scenarios/nr-v2x.toml").read_text()
MODES: list[list[str]] = [["--repair", "off"], [], ["--direct-resend", "on"]]


def changed(text: str = SCENARIO, **keys: float) -> str:
    for key, value in keys.items():
        text = re.sub(rf"^{key} = .*", f"{key} = {value}", text, flags=re.M)
    return text


def added(table: str, lines: str, text: str = SCENARIO) -> str:
    return text.replace(f"[{table}]\n", f"[{table}]\n{lines}\n")


def cases() -> dict[str, str]:
    clean = added("direct", "fade_loss = 0\nburst_loss = 0\nreorder_share = 0").replace("beacons = true", "")
    old_radio = re.sub(r"\[direct\.nr_v2x\][^\[]*", "", SCENARIO)
    return {
        "clean air": clean,
        "clean air, undescribed": added("direct.nr_v2x", "described = false", clean),
        "street, undescribed": added("direct.nr_v2x", "described = false"),
        **{f"NR-V2X x{streams}": changed(channel=streams) for streams in (1, 3, 6)},
        **{f"802.11p x{streams}": changed(old_radio, channel=streams) for streams in (1, 3, 6)},
        **{f"adaptive {name} x{streams}": added("video", "adaptive = true", changed(text, channel=streams))
           for name, text in (("NR-V2X", SCENARIO), ("802.11p", old_radio)) for streams in (1, 3, 6)},
        "short windows": changed(window_ms=5, short_window_ms=2),
        "least windows": changed(lead_ms=0.5, window_ms=2, short_window_ms=1),
        "MCS 24": changed(mcs=24),
        "20 MHz": changed(bandwidth_mhz=20),
        "weaker receivers": added("direct.nr_v2x", "shannon_share = 0.4"),
        "MCS 13": changed(mcs=13),
        "windows of 20 ms": changed(window_ms=20, short_window_ms=20),
        "window of 100 ms": changed(window_ms=100),
        "like LTE-V2X": changed(bandwidth_mhz=20, subcarrier_khz=15, mcs=11, lead_ms=4, window_ms=20,
                                short_window_ms=20),
    }


def simulate(program: str, text: str, options: list[str]) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "s.toml").write_text(text)
        subprocess.run([program, "sim", f"{folder}/s.toml", "--out", f"{folder}/out", "--threads", "1",
                        *options], capture_output=True)
        return json.loads(Path(folder, "out/summary.json").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--seeds", nargs="+", default=["1"])
    parser.add_argument("--duration", default="120")
    parser.add_argument("--convoys", type=int, default=60)
    parser.add_argument("--only", nargs="+", default=[""], help="the cases whose names begin so")
    args = parser.parse_args()
    print("| case | missed: no repair | cellular | both paths | damaged | spurious | violations |")
    with ThreadPoolExecutor(8) as pool:
        runs = {name: [[pool.submit(simulate, args.program, changed(text, count=args.convoys),
                                    [*mode, "--seed", seed, "--duration", args.duration])
                        for seed in args.seeds] for mode in MODES]
                for name, text in cases().items() if name.startswith(tuple(args.only))}
        for name, futures in runs.items():
            modes = [[run.result() for run in mode] for mode in futures]
            shares = [mean(run["frames"]["missed_share"] for run in mode) for mode in modes]
            rescued = mean(run["frames"]["rescued"] / run["frames"]["due"] for run in modes[1])
            shares.append(shares[1] + rescued)
            shares.append(mean(run["cellular"]["spurious_share"] or 0 for run in modes[1]))
            violations = sum(sum(run["violations"].values()) for mode in modes for run in mode)
            print(f"| {name} |", *(f"{share:.2%} |" for share in shares), violations, "|", flush=True)


if __name__ == "__main__":
    main()
