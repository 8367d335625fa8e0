#!/usr/bin/env python3
"""Runs one machine's `sidelink role`, and measures where that machine's time goes. table.py reads the result.

    machine.py RESULTS sidelink role streets scenarios/real-city.toml --out out --start 1900000000 ...

RESULTS gets machine.json, run.json, the role's counters and its tally, so the machine's records can stay
where they are. SIGTERM is passed on, and is the ordinary end of a machine of relays.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def descendants(pid: int) -> Iterator[Path]:
    process = Path(f"/proc/{pid}")
    yield process
    with suppress(OSError):
        for child in (process / f"task/{pid}/children").read_text().split():
            yield from descendants(int(child))


class Meter:
    """Totals since the start, which keep what processes that have ended had done."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.last: dict[tuple[str, str], tuple[str, float]] = {}  # by thread or process, and measure

    def read_process(self, process: Path) -> None:
        words = (process / "cmdline").read_text().split("\0")
        name = words[3] if words[1:3] == ["role", "worker"] else "supervisor"
        io = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
        self.last[process.name, "written"] = f"{name}//written_bytes", float(io["write_bytes"])
        for thread in (process / "task").iterdir():
            job = "main" if thread.name == process.name else (thread / "comm").read_text().strip()
            running_ns, runnable_ns = (thread / "schedstat").read_text().split()[:2]
            self.last[thread.name, "running"] = f"{name}/{job}/running_s", int(running_ns) / 1e9
            self.last[thread.name, "runnable"] = f"{name}/{job}/runnable_s", int(runnable_ns) / 1e9

    def sample(self) -> dict[str, float]:
        for process in descendants(self.pid):
            with suppress(OSError):  # it has just ended
                self.read_process(process)
        totals: dict[str, float] = {"at": time.time()}
        for key, value in self.last.values():
            totals[key] = totals.get(key, 0) + value
        ticks = Path("/proc/stat").read_text().split()[1:]
        totals |= {f"{state}_s": int(count) / TICKS_PER_S for state, count in zip(CPU_STATES, ticks)}
        udp = [line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if "Udp:" in line]
        return totals | {"udp_dropped": int(udp[1][udp[0].index("RcvbufErrors")])}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    command: list[str] = options.command
    if command[1:2] != ["role"] or not {"--out", "--start"} <= set(command):
        parser.error("the command must be a `sidelink role` with --out and --start")
    out = Path(command[command.index("--out") + 1])
    options.results.mkdir(parents=True, exist_ok=True)
    result: dict[str, Any] = {"role": command[2], "launched": time.time(),
                              "start": float(command[command.index("--start") + 1]), "samples": []}

    role = subprocess.Popen(command)
    signal.signal(signal.SIGTERM, lambda *_: role.terminate())
    meter = Meter(role.pid)
    while role.returncode is None:
        result["samples"].append(meter.sample())
        with suppress(subprocess.TimeoutExpired):
            role.wait(1)
    if role.returncode != 0:
        return role.returncode
    result |= {"ready": (out / "run.json").stat().st_mtime, "ended": time.time()}
    subprocess.run([command[0], "check", out, "--part", options.results / "part.tally"], check=True)
    result["checked"] = time.time()
    for name in ("run.json", "counters.json"):
        shutil.copy(out / name, options.results)
    (options.results / "machine.json").write_text(json.dumps(result))
    return 0


if __name__ == "__main__":
    sys.exit(main())
