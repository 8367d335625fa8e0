#!/usr/bin/env python3
"""Shows that the fault search can fail: plants known bugs in a scratch copy, and searches for it.

Exits 0 if every bug is caught, by a violation of the clause that it should break.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SEEDS_PER_BATCH = 50
LOST = "acknowledged_entry_lost"

# Each patch in tests/planted, and the clause that it should break.
BUGS = {
    "car-repeated-grant": "sent_twice",
    "car-refuses-repairs": "rescues_stopped",
    "car-never-leaves-relay": "no_repair_path",
    "ledger-early-ack": LOST,
    "relay-ack-before-sync": LOST,
    "ledger-skipped-catch-up": LOST,
    "ledger-superseded-vote": LOST,
    "ledger-woken-process": LOST,
    "ledger-no-write-back": "total_fell",
    "ledger-close-late-entry-dropped": LOST,
    "relay-count-not-carried-on": "incomplete",
    "ledger-close-leg-billed-again": "double_counted",
    "car-stored-entry-redated": "double_counted",
}


def build(copy: Path, jobs: int) -> Path:
    subprocess.run(["cmake", "--build", "--preset", "release", "--target", "sidelink", "-j", str(jobs)],
                   cwd=copy, check=True, stdout=subprocess.DEVNULL)
    return copy / "build/release/sidelink"


def failing_seeds(program: Path, first: int, count: int, jobs: int, clause: str) -> list[int]:
    out = program.parent / "search"
    search = subprocess.run([program, "sim", "--search", str(count), "--seed", str(first),
                             "--threads", str(jobs), "--out", out], capture_output=True, text=True)
    shutil.rmtree(out, ignore_errors=True)
    if search.returncode not in (0, 1):
        sys.exit(search.stderr)
    findings = re.split(r"^Seed ", search.stdout, flags=re.MULTILINE)[1:]
    return sorted(int(finding.split()[0]) for finding in findings if f".{clause}]" in finding)


def hunt(copy: Path, bug: str, clause: str, seeds: int, jobs: int) -> bool:
    patch = ["patch", "--silent", "--fuzz=0", "-p1", "--input", f"tests/planted/{bug}.patch"]
    subprocess.run(patch, cwd=copy, check=True)
    program = build(copy, jobs)
    subprocess.run([*patch, "--reverse"], cwd=copy, check=True)
    for first in range(1, seeds + 1, SEEDS_PER_BATCH):
        if found := failing_seeds(program, first, SEEDS_PER_BATCH, jobs, clause):
            print(f"caught {bug}: {clause} at seed {found[0]}, "
                  f"and in {len(found)} of the first {first + SEEDS_PER_BATCH - 1}", flush=True)
            return True
    print(f"MISSED {bug} in {seeds} seeds", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=2000, help="give up on a bug after this many")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="sidelink-planted-") as folder:
        copy = Path(folder) / "sidelink"
        shutil.copytree(ROOT, copy, ignore=shutil.ignore_patterns("build", "out", ".git"))
        subprocess.run(["cmake", "--preset", "release", "-DSIDELINK_TESTS=OFF"],
                       cwd=copy, check=True, stdout=subprocess.DEVNULL)
        caught = [hunt(copy, bug, clause, arguments.seeds, arguments.jobs) for bug, clause in BUGS.items()]
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
