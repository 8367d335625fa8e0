#!/usr/bin/env python3
"""One convoy streams a real clip down the reference street, with and without small frames and repairs.

Each figure is the mean over the seeds. A minute of one seed takes about half a minute of one core.
"""

import argparse
import json
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder  # noqa: E402

ROOT = Path(__file__).resolve().parents[2]
# Dark, dull and full of sensor noise, at 1280 by 720.
NIGHT = "scale=1280:720:flags=lanczos,eq=brightness=-0.18:contrast=0.7:saturation=0.5,noise=alls=9:allf=t"
VARIANTS = {
    "adaptive": ["--adaptive", "on"],
    "fixed": ["--adaptive", "off"],
    "adaptive-unrepaired": ["--adaptive", "on", "--repair", "off"],
    "fixed-unrepaired": ["--adaptive", "off", "--repair", "off"],
}
COLUMNS = {
    "missed": ("frames", "missed_share", ".2%"),
    "frozen": ("frames", "frozen_share", ".2%"),
    "blank": ("frames", "blank_share", ".2%"),
    "small": ("frames", "small_share", ".1%"),
    "PSNR, mean": ("frames", "psnr_db_mean", ".2f"),
    "PSNR, p1": ("frames", "psnr_db_p1", ".2f"),
    "Mbps": ("video", "mbps_mean", ".2f"),
    "cellular": ("cellular", "share", ".1%"),
}


def simulate(options: argparse.Namespace, scenario: Path, variant: str, seed: int) -> Any:
    with run_folder() as out:
        command = [options.program, "sim", scenario, "--out", out, f"--seed={seed}", *VARIANTS[variant]]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != 0:
            raise SystemExit(f"{variant}, seed {seed}:\n{done.stdout}{done.stderr}")
        return json.loads((Path(out) / "summary.json").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", help='a file, or "road"')
    parser.add_argument("--night", action="store_true", help="first make the file into a noisy night")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=20, help="how many")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--program", type=Path, default=ROOT / "build/release/sidelink")
    options = parser.parse_args()

    with run_folder() as folder, ThreadPoolExecutor(options.jobs) as pool:
        clip = options.clip if options.clip == "road" else str(Path(options.clip).resolve())
        if options.night:
            day, clip = clip, f"{folder}/night.y4m"
            subprocess.run(["ffmpeg", "-v", "error", "-i", day, "-vf", NIGHT, "-t", "10", clip], check=True)
        scenario = Path(folder) / "real-clip.toml"
        scenario.write_text(f"duration_s = 60\n[video]\nfile = {json.dumps(clip)}\n[[convoys]]\ncount = 1\n")
        seeds = range(options.first_seed, options.first_seed + options.seeds)
        runs = {
            variant: [pool.submit(simulate, options, scenario, variant, seed) for seed in seeds]
            for variant in options.variants
        }
        print(f"| | {' | '.join(COLUMNS)} |\n| --- |{' ---: |' * len(COLUMNS)}")
        for variant, futures in runs.items():
            cells = [
                format(statistics.mean(future.result()[part][key] for future in futures), form)
                for part, key, form in COLUMNS.values()
            ]
            print(f"| {variant} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
