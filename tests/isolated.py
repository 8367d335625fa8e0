#!/usr/bin/env python3
"""Runs a real-time test on cores and a loopback of its own, so that several can run side by side.

The cores are shared out through lock files, in groups of four. A test that asserts a time has whole groups
to itself, and four that assert none may share one. On a machine that allows no network namespace each test
has all the cores in turn, because the tests' ports could collide there.
"""

import argparse
import fcntl
import os
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import bounded

_GROUP = 4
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


def lock_all(folder: Path, cores: list[int], held: ExitStack) -> bool:
    """Locks those cores until `held` closes, or none if one is taken."""
    with ExitStack() as taken:
        for core in cores:
            lock = taken.enter_context((folder / str(core)).open("w"))
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
        held.push(taken.pop_all())
    return True


def take_groups(folder: Path, groups: list[list[int]], count: int, held: ExitStack) -> list[int]:
    """That many cores, or all that there are, from groups that are wholly free."""
    cores: list[int] = []
    with ExitStack() as taken:
        for group in groups:
            cores += group if lock_all(folder, group, taken) else []
            if len(cores) >= min(count, sum(map(len, groups))):
                held.push(taken.pop_all())
                return cores[:count]
    return []


def take_share(folder: Path, groups: list[list[int]], held: ExitStack) -> list[int]:
    """The cores of the emptiest group, of which it locks only one."""
    for seat in range(len(groups[0])):
        for group in groups:
            if lock_all(folder, [group[seat]], held):
                return group
    return []


def await_cores(folder: Path, take: Callable[[], list[int]]) -> list[int]:
    """Tests queue for their cores, so that two never hold a part each."""
    folder.mkdir(exist_ok=True)
    with (folder / "queue").open("w") as queue:
        fcntl.flock(queue, fcntl.LOCK_EX)
        while not (cores := take()):
            time.sleep(0.1)
    return cores


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--probe", action="store_true", help="only exit 0 if a test can have its own network")
    parser.add_argument("--locks", type=Path, default=Path("cores"), help="the folder of the lock files")
    parser.add_argument("--cores", type=int, default=_GROUP)
    parser.add_argument("--untimed", action="store_true", help="share the cores with other such tests")
    parser.add_argument("--seconds", type=float, default=600, help="after which the test has hung")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    prefix = namespace_prefix()
    if options.probe:
        return 0 if prefix else 1
    ours = sorted(os.sched_getaffinity(0))
    size = min(_GROUP, len(ours)) if prefix else len(ours)
    groups = [ours[first:first + size] for first in range(0, len(ours) - size + 1, size)]
    with ExitStack() as held:
        def take() -> list[int]:
            if options.untimed and prefix:
                return take_share(options.locks, groups, held)
            return take_groups(options.locks, groups, options.cores if prefix else size, held)

        os.sched_setaffinity(0, await_cores(options.locks, take))
        status = bounded.run([*prefix, *options.command], options.seconds)
    return status


if __name__ == "__main__":
    sys.exit(main())
