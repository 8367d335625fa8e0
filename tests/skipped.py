#!/usr/bin/env python3
"""Lists what CTest's last run in a build folder skipped, and fails if this machine could have run it.

A machine with root, network namespaces and four processors can run every test, but for those that ask it for
something more. Their reasons begin with "this", as in "this kernel has no fq_codel".
"""

import os
import re
import sys
from pathlib import Path

from isolated import namespace_prefix

_TEST = re.compile(r"^\d+/\d+ Testing: (.*)$", re.MULTILINE)
_REASON = re.compile(r"(?:^|\.\.\. )skipped ['\"](.*)['\"]$|: Skipped\n(.*)$", re.MULTILINE)
_EXCUSED = re.compile(r"this |the sanitizers")


def skips(log: str) -> list[tuple[str, str]]:
    """Each test that skipped a case, and why."""
    _, *parts = _TEST.split(log)
    return sorted({(test, "".join(reason)) for test, said in zip(parts[::2], parts[1::2])
                   for reason in _REASON.findall(said)})


def main() -> int:
    able = os.geteuid() == 0 and len(os.sched_getaffinity(0)) >= 4 and bool(namespace_prefix())
    log = Path(sys.argv[1], "Testing/Temporary/LastTest.log").read_text(errors="replace")
    status = 0
    for test, reason in skips(log):
        if able and not _EXCUSED.match(reason):
            print(f"FAILED: {test} was skipped on a machine that should run it: {reason}")
            status = 1
        else:
            print(f"NOT CHECKED, because {reason}: {test}")
    return status


if __name__ == "__main__":
    sys.exit(main())
