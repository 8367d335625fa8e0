#!/usr/bin/env python3
"""Runs a real-time test on cores and a loopback of its own, so that several can run side by side.

The cores are shared out through lock files. A machine that has too few for two tests gives each test all of
them in turn. So does one that allows no network namespace, because the tests' ports could collide there.
"""

import argparse
import fcntl
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

_CORES_USUAL = 4
_WITH_LOOPBACK = ["sh", "-c", 'PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec "$@"', "-"]


def namespace_prefix() -> list[str]:
    """The words that run a command in a new network namespace as the same user, or none if that fails."""
    prefix = ["unshare", "--net", *_WITH_LOOPBACK]
    if os.geteuid() != 0:
        prefix = ["unshare", "--map-current-user", "--keep-caps", "--net", *_WITH_LOOPBACK,
                  "setpriv", "--inh-caps=-all", "--ambient-caps=-all"]
    try:
        return prefix if subprocess.run([*prefix, "true"], capture_output=True).returncode == 0 else []
    except FileNotFoundError:
        return []


def take_free_cores(folder: Path, count: int, held: ExitStack) -> list[int]:
    """Locks that many of our cores until `held` closes, or none if too few are free."""
    cores: list[int] = []
    with ExitStack() as taken:
        for core in sorted(os.sched_getaffinity(0)):
            lock = taken.enter_context((folder / str(core)).open("w"))
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                continue
            cores.append(core)
            if len(cores) == count:
                held.push(taken.pop_all())
                return cores
    return []


def await_cores(folder: Path, count: int, held: ExitStack) -> list[int]:
    """Tests queue for their cores, so that two never hold a part each."""
    folder.mkdir(exist_ok=True)
    with (folder / "queue").open("w") as queue:
        fcntl.flock(queue, fcntl.LOCK_EX)
        while not (cores := take_free_cores(folder, count, held)):
            time.sleep(0.1)
    return cores


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--probe", action="store_true", help="only exit 0 if a test can have its own network")
    parser.add_argument("--locks", type=Path, default=Path("cores"), help="the folder of the lock files")
    parser.add_argument("--cores", type=int, default=_CORES_USUAL)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    prefix = namespace_prefix()
    if options.probe:
        return 0 if prefix else 1
    available = len(os.sched_getaffinity(0))
    count = options.cores if prefix and available >= options.cores + _CORES_USUAL else available
    with ExitStack() as held:
        os.sched_setaffinity(0, await_cores(options.locks, count, held))
        status = subprocess.call([*prefix, *options.command])
    return status


if __name__ == "__main__":
    sys.exit(main())
