"""Wrong wall clocks, by way of a library that is preloaded into the one process."""

import struct
from pathlib import Path

from .machine import Clock, compile_preload
from .plan import Trouble

_LIBRARY = "wrong_date.so"
_FOR_EVER = 2**62


def compile_into(fleet: Path) -> None:
    compile_preload(Path(__file__).with_name("wrong_date.cpp"), fleet)


class WallClock:
    """A clock that can be set while the processes that read it run."""

    def __init__(self, fleet: Path, name: str) -> None:
        self._path = fleet / f"{name}.date"
        self._path.touch()
        self.prefix = ["env", f"LD_PRELOAD={fleet / _LIBRARY}", f"WRONG_DATE={self._path}"]
        self.set(0)

    def set(self, ahead: float, start: float = 0, stop: float = _FOR_EVER) -> None:
        """It is `ahead` seconds fast between those true Unix times."""
        with self._path.open("r+b") as file:
            file.write(struct.pack("=3q", round(start), round(stop), round(ahead)))


def prefix(date: Trouble | None, fleet: Path, clock: Clock) -> list[str]:
    """What goes before the command of a member with that date."""
    if date is None:
        return []
    wall = WallClock(fleet, f"{date.kind}-{date.who}")
    wall.set(date.amount, clock.start + date.at, clock.start + date.until)
    return wall.prefix
