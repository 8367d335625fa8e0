"""One receiver's view of a run: what the direct link gave it, what it showed, and its round trips."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import groupby
from math import inf
from typing import NamedTuple

from . import wire
from .plan import Fault
from .record import LIFE, Datagram, Drive, Frame, Record, Span
from .verdict import arrivals, missing, sessions, shown
from .video import VIEW_LOST

LIMIT = 2.0
_USELESS = ("stutter", "lag")


class Wait(NamedTuple):
    """From a fault's meeting a stream until a round trip through working relays had ended."""

    start: float
    back: float


def round_trips(datagrams: Iterable[Datagram], sender: int, car: int,
                restarts: Callable[[float], int]) -> list[Span]:
    """A probe of that car's and its answer must be seen on all four legs, in order."""
    legs = [(wire.PROBE_UP, car, car), (wire.PROBE_DOWN, sender, car), (wire.ANSWER_UP, sender, car),
            (wire.ANSWER_DOWN, car, wire.ADDRESSEE)]
    progress: dict[tuple[int, int, int], list[float]] = {}
    for seen in sorted(datagrams, key=lambda seen: seen.at):
        for prober, number in seen.message.probes:
            if (leg := (seen.message.kind, seen.car, prober)) in legs:
                times = progress.setdefault((seen.message.stream, restarts(seen.at), number), [])
                if legs.index(leg) == len(times):
                    times.append(seen.at)
    return [(times[0], times[3]) for times in progress.values() if len(times) == 4]


class Viewer:
    def __init__(self, drive: Drive, car: int, heard: dict[tuple[int, int], dict[int, float]]) -> None:
        self.drive, self.car, self._heard = drive, car, heard
        self.pair = (drive.convoy.cars[0], car)
        self.cell = [one for one in drive.convoy.cell if one.who in self.pair]
        self.shown = shown(drive, car)
        self._blanks = [output.at for output in drive.outputs[car] if output.number == VIEW_LOST]
        self._names = {frame.number: name for (name, _), frame in drive.on_air.items()}
        self._feedback: dict[int, list[float]] = defaultdict(list)
        for sent in drive.aired:
            if sent.car == car and sent.message.kind == wire.DIRECT_FEEDBACK:
                self._feedback[sent.message.stream].append(sent.at)
        self._trips = round_trips(filter(self._through_working_relay, drive.up + drive.delivered), *self.pair,
                                  lambda at: drive.restarts(car, at))
        self._onsets = {fault: list(self._find_onsets(fault)) for fault in drive.faults}

    def stretches(self) -> Iterator[list[Frame]]:
        """Each stream's frames, parted where this car was killed."""
        for frames in sessions(self.drive):
            for dead, stretch in groupby(frames, lambda frame: any(
                    one.killed for one in self.drive.absent(self.car, frame.captured, frame.deadline))):
                if not dead:
                    yield list(stretch)

    def lost(self, frame: Frame, by: float) -> int:
        return missing(frame, self._heard[self.car, frame.number], by)

    def joined(self, frames: list[Frame]) -> float:
        return min((self.shown[frame.number] for frame in frames if frame.number in self.shown), default=inf)

    def has_reference(self, frame: Frame) -> bool:
        if frame.reference is None:
            return True
        since = self.shown.get(frame.reference)
        return since is not None and not any(since < at < frame.deadline for at in self._blanks)

    def onsets(self, fault: Fault) -> list[Span]:
        """When the fault met this stream: as it began, and whenever one of the two cars drove into it."""
        return self._onsets[fault]

    def waits(self, frames: list[Frame], fault: Fault) -> Iterator[Wait]:
        """A stream that ends within the limit is left out.

        There is no path while either car has no cell. While a cell is too slow for any repair, a slow relay
        is no worse than any other.
        """
        gaps = [one for one in self.cell
                if one.kind != "slow" or fault.kind in _USELESS and one.amount >= LIFE]
        for began, applied in self.onsets(fault):
            start = max(began, self._admitted(frames))
            for one in gaps:
                if one.at < start + LIMIT and start < one.until:
                    start = one.until
            if start < fault.until and frames[-1].captured >= start + LIMIT:
                earliest = max(applied, frames[0].captured)
                yield Wait(start, min((end for first, end in self._trips if first >= earliest), default=inf))

    def _admitted(self, frames: list[Frame]) -> float:
        """A receiver needs a path from its first feedback on this stream, even if it has shown nothing."""
        first = next((frame for frame in frames if frame.count), None)
        if first is None:
            return inf
        feedback = self._feedback[self._names[first.number]]
        return min(self.joined(frames), next((at for at in feedback if at >= first.captured), inf))

    def _find_onsets(self, fault: Fault) -> Iterator[Span]:
        span = self.drive.faults[fault]
        if (any(self.drive.convoy.site(car, span[0]) == fault.site for car in self.pair)
                or any(span[0] - 1 < sent.at < span[0] and sent.site == fault.site and sent.car in self.pair
                       for sent in self.drive.up)):
            yield span
        for car, at, site in self.drive.moves:
            if car in self.pair and site == fault.site and span[0] < at < fault.until:
                yield at, max(at, span[1])

    def _through_working_relay(self, seen: Datagram) -> bool:
        return not any(fault.kind in _USELESS and fault.site == seen.site and began <= seen.at < fault.until
                       for fault, (began, _) in self.drive.faults.items())


def streams(record: Record) -> Iterator[tuple[Viewer, list[Frame]]]:
    """Each receiver alone, with each stream that it watched."""
    for drive in record.drives:
        heard = arrivals(drive, drive.heard)
        for viewer in (Viewer(drive, car, heard) for car in drive.outputs):
            yield from ((viewer, frames) for frames in viewer.stretches())
