#!/usr/bin/env python3
"""Runs a command for a limited time, and leaves none of its processes behind.

At the limit it lists what is still running, and exits 124. Python then prints its threads' stacks.
"""

import argparse
import ctypes
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

TIMED_OUT = 124
_PR_SET_CHILD_SUBREAPER = 36
_LAST_WORDS_S = 1
_ENDINGS = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP}


def descendants() -> list[int]:
    children: dict[int, list[int]] = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError, IndexError):
            parent = int(stat.read_bytes().rpartition(b")")[2].split()[1])
            children.setdefault(parent, []).append(int(stat.parent.name))
    found = [os.getpid()]
    for process in found:
        found += children.get(process, [])
    return found[1:]


def reap(child: int) -> int | None:
    """Collects all that have ended, orphans too, and gives the exit code if `child` was among them."""
    code = None
    with suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0] != 0:
            if ended[0] == child:
                code = os.waitstatus_to_exitcode(ended[1])
    return code if code is None or code >= 0 else 128 - code


def report_hang(limit_s: float) -> None:
    print(f"HUNG: it was ended after {limit_s:.0f} s. Still running:", flush=True)
    for process in descendants():
        with suppress(OSError):
            words = Path(f"/proc/{process}/cmdline").read_text(errors="replace").replace("\0", " ")
            print(f"  {process} {words[:300]}", flush=True)
            if "python" in Path(f"/proc/{process}/exe").readlink().name:
                os.kill(process, signal.SIGABRT)
    time.sleep(_LAST_WORDS_S)


def end_descendants() -> None:
    deadline = time.monotonic() + 10  # one that is stuck in the kernel cannot be ended
    while (left := descendants()) and time.monotonic() < deadline:
        for process in left:
            with suppress(ProcessLookupError, PermissionError):
                os.kill(process, signal.SIGKILL)
        time.sleep(0.01)
        reap(0)


def run(command: list[str], limit_s: float) -> int:
    # Orphans then become our children, so that a daemon is found too.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    deadline = time.monotonic() + limit_s
    child = subprocess.Popen(command, env={**os.environ, "PYTHONFAULTHANDLER": "1"})
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD, *_ENDINGS})
    try:
        while (code := reap(child.pid)) is None:
            woken = signal.sigtimedwait({signal.SIGCHLD, *_ENDINGS}, max(0, deadline - time.monotonic()))
            if woken is None:
                report_hang(limit_s)
                return TIMED_OUT
            if woken.si_signo in _ENDINGS:
                return 128 + woken.si_signo
        return code
    finally:
        end_descendants()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seconds", type=float)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    return run(options.command, options.seconds)


if __name__ == "__main__":
    sys.exit(main())
