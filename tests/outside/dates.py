"""Wrong wall clocks, by way of a library that is preloaded into the one process."""

import subprocess
from pathlib import Path

from .machine import Clock
from .plan import Trouble

_LIBRARY = "wrong_date.so"


def compile_into(fleet: Path) -> None:
    subprocess.run(["c++", "-std=c++20", "-O2", "-shared", "-fPIC", "-o", fleet / _LIBRARY,
                    Path(__file__).with_name("wrong_date.cpp")], check=True)


def prefix(date: Trouble | None, fleet: Path, clock: Clock) -> list[str]:
    """What goes before the command of a member with that date."""
    if date is None:
        return []
    return ["env", f"LD_PRELOAD={fleet / _LIBRARY}",
            f"WRONG_DATE={clock.start + date.at:.0f} {clock.start + date.until:.0f} {date.amount:.0f}"]
