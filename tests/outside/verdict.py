"""What the rules find, and the few views of a record that several of them share."""

from collections import defaultdict
from dataclasses import dataclass, field

from . import wire
from .record import Datagram, Drive, Frame, Span

TIMER_TOLERANCE = 0.002


@dataclass
class Verdict:
    """Cases by clause, such as "frames.stale", and figures that show how much there was to judge."""

    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    excused: list[str] = field(default_factory=list)
    figures: dict[str, float] = field(default_factory=lambda: defaultdict(int))

    def fail(self, clause: str, at: float, detail: str) -> None:
        self.violations[clause].append(f"{at:.4f} s: {detail}")

    def demand(self, *figures: str) -> None:
        """A run in which one of these is 0 has not tested the promise, and so does not pass."""
        for figure in figures:
            if not self.figures[figure]:
                self.fail("run.nothing_to_judge", 0, f"{figure} is 0")

    def keep_worst(self, figure: str, value: float) -> None:
        self.figures[figure] = max(self.figures[figure], value)

    def keep_least(self, figure: str, value: float) -> None:
        self.figures[figure] = min(self.figures.get(figure, value), value)


def stall_note(stalls: list[Span], start: float, stop: float) -> str:
    """Evidence for the reader. It excuses nothing."""
    return "".join(f" (its processor stalled from {a:.4f} to {b:.4f} s)"
                   for a, b in stalls if a < stop and start < b)


def arrivals(drive: Drive, datagrams: list[Datagram]) -> dict[tuple[int, int], dict[int, float]]:
    """For each (car, frame number), when each of the frame's packets first arrived."""
    times: dict[tuple[int, int], dict[int, float]] = defaultdict(dict)
    for datagram in datagrams:
        message = datagram.message
        if message.kind in (wire.VIDEO, wire.REPAIR):
            name, index = message.packets[0]
            if frame := drive.on_air.get((message.stream, name)):
                packets = times[datagram.car, frame.number]
                packets[index] = min(datagram.at, packets.get(index, datagram.at))
    return times


def missing(frame: Frame, packets: dict[int, float], by: float) -> int:
    return max(frame.count, 1) - sum(at <= by for at in packets.values())


def shown(drive: Drive, car: int) -> dict[int, float]:
    """When each frame that was fresh left for the display."""
    return {output.number: output.at for output in drive.outputs[car]
            if output.number is not None and 0 <= output.number < len(drive.frames)
            and output.at <= drive.frames[output.number].deadline}


def sessions(drive: Drive) -> list[list[Frame]]:
    """The streams, as the camera defines them."""
    found = defaultdict(list)
    for frame in drive.frames:
        if frame.session:
            found[frame.session].append(frame)
    return list(found.values())
