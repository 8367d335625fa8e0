"""Joins what the roles wrote into one record. A record with a hole in it is refused, never judged."""

import csv
import gc
import json
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

from . import air, capture, wire
from .capture import Packet
from .cars import radio_address
from .machine import BrokenRecord
from .plan import CAPTURE_DELAY, ENCODED, Absence, Convoy, Fault, Plan
from .queries import IN_FULL
from .road import MODEM_ADDRESS
from .video import LABELS

LIFE = 0.050
_CAMERA_DRIFT = 0.002

Span = tuple[float, float]
LedgerKey = tuple[int, int, int]


@dataclass
class Frame:
    """`deadline` is later than capture + 50 ms only if our camera was too late for the car to know it.

    `lag` is the plan's, and earns no such grace. `count` is its packets, and 0 unless all of them were aired.
    """

    number: int
    captured: float
    deadline: float
    lag: float
    reference: int | None
    size: int
    digest: str
    session: int = 0
    count: int = 0


@dataclass
class Output:
    """`number` is VIEW_LOST for the blank picture, and None for one that is neither that nor ours."""

    at: float
    finished: float
    number: int | None
    digest: str


@dataclass
class Datagram:
    """`size` includes the IP and UDP headers. `site` is -1 on the direct link, and for any other address.

    One that was stamped on another machine left no later than `at`, and at most `doubt` sooner.
    """

    at: float
    car: int
    site: int
    size: int
    message: wire.Message
    doubt: float = 0.0
    mark: str = ""

    @property
    def earliest(self) -> float:
        return self.at - self.doubt


class Row(NamedTuple):
    """A line of a bill. A column that was not asked for is -1 or empty."""

    car: int
    stream: int
    site: int
    day: str
    up: int
    down: int
    adjustment: int


@dataclass
class Answer:
    """`question` is the columns asked for, or queries.CLOSE."""

    question: str
    asked: float
    answered: float
    code: int
    rows: list[Row]
    complaint: str


@dataclass
class Drive:
    """One convoy, on the clock of its `machine`.

    `up`, `down` and `aired` are datagrams as sent; `delivered` and `heard`, as received. `departures` and
    `arrivals` give, by mark, when each first left that machine for a relay, and from which car, or first
    reached it. `faults` gives the time before which each had not begun and the time by which it had.
    `relay_side.joined` fills in `down`, `stranded`, `faults` and `relay_stalls`.
    """

    convoy: Convoy
    machine: str
    answers: list[Answer]
    frames: list[Frame] = field(default_factory=list)
    on_air: dict[tuple[int, int], Frame] = field(default_factory=dict)
    outputs: dict[int, list[Output]] = field(default_factory=dict)
    aired: list[Datagram] = field(default_factory=list)
    heard: list[Datagram] = field(default_factory=list)
    up: list[Datagram] = field(default_factory=list)
    down: list[Datagram] = field(default_factory=list)
    delivered: list[Datagram] = field(default_factory=list)
    moves: list[tuple[int, float, int]] = field(default_factory=list)
    stalls: list[Span] = field(default_factory=list)
    absences: list[Absence] = field(default_factory=list)
    flags: list[tuple[float, bool]] = field(default_factory=list)
    departures: dict[str, tuple[float, int]] = field(default_factory=dict)
    arrivals: dict[str, float] = field(default_factory=dict)
    stranded: int = 0
    faults: dict[Fault, Span] = field(default_factory=dict)
    relay_stalls: dict[int, list[Span]] = field(default_factory=dict)

    def absent(self, car: int, start: float, stop: float) -> list[Absence]:
        return [one for one in self.absences if one.car == car and one.at < stop and start < one.until]

    def restarts(self, car: int, by: float) -> int:
        return sum(one.killed for one in self.absent(car, -inf, by))


@dataclass
class Site:
    """One relay's traffic with cars, on the clock of its `machine`. `faults` are by their planned times."""

    machine: str
    sent: list[Packet]
    received: list[Packet]
    stalls: list[Span]
    faults: dict[float, Span]


@dataclass
class Record:
    """`start` is a Unix time. `answers` are by the machine that asked."""

    plan: Plan
    start: float = 0.0
    answers: dict[str, list[Answer]] = field(default_factory=dict)
    drives: list[Drive] = field(default_factory=list)
    sites: list[Site] = field(default_factory=list)
    power_losses: int = 0
    exits: list[tuple[str, object]] = field(default_factory=list)


def read_log(path: Path) -> dict[str, list[Any]]:
    rows: dict[str, list[Any]] = defaultdict(list)
    for line in path.read_text().splitlines() if path.exists() else []:
        kind, *values = json.loads(line)
        rows[kind].append(values)
    if "end" not in rows:
        raise BrokenRecord(f"{path} is missing or unfinished")
    return rows


def _frames(rows: list[Any]) -> list[Frame]:
    frames: list[Frame] = []
    grace = 0.0
    for number, captured, lag, handed, key, size, digest in rows:
        gap = captured - frames[-1].captured if frames else 1.0
        unplanned = max(0.0, handed - captured - lag - CAPTURE_DELAY)
        grace = unplanned if gap > 0.2 else min(unplanned, grace + _CAMERA_DRIFT * gap)
        frames.append(Frame(number, captured, captured + LIFE + grace, lag, None if key else number - 1, size,
                            digest))
    return frames


def _part_streams(frames: list[Frame]) -> None:
    """A stream ends at a gap in capture, and a picture that lagged and was withheld fills no gap."""
    session, before = 0, -inf
    for frame in frames:
        if frame.count or not frame.lag:
            session += frame.captured - before > 0.2
            frame.session, before = session, frame.captured


def _handed(drive: Drive) -> list[float]:
    return [frame.captured + frame.lag + CAPTURE_DELAY for frame in drive.frames]


def _put_on_air(drive: Drive, frame: Frame, sent: air.Broadcast) -> None:
    frame.count = sent.count if sent.whole else 0
    drive.on_air[sent.stream, sent.name] = frame


def _match_by_size(drive: Drive, aired: list[air.Broadcast]) -> None:
    """A frame on the air is the camera's newest of its size. The product's stamps are not used.

    One that was given up halfway has no size, and is taken for the camera's newest.
    """
    handed, receivers = _handed(drive), len(drive.outputs)
    for sent in aired:
        newest = bisect_left(handed, sent.began + CAPTURE_DELAY) - 1
        frame = next((drive.frames[n] for n in range(newest, -1, -1)
                      if not sent.whole or sent.could_hold(drive.frames[n].size, receivers)), None)
        if frame is None:
            raise BrokenRecord(f"at {sent.began:.3f} s car {drive.convoy.cars[0]} aired a frame of no "
                               "known size")
        if sent.whole or not frame.count:
            _put_on_air(drive, frame, sent)


def _match_by_time(drive: Drive, aired: list[air.Broadcast]) -> None:
    """A frame of the car's own encoder is taken for the newest picture that it can have been made from."""
    handed = _handed(drive)
    number = len(handed)
    for sent in reversed(aired):
        number = min(number, bisect_left(handed, sent.began)) - 1
        if number < 0:
            raise BrokenRecord(f"car {drive.convoy.cars[0]} aired more frames than it had pictures")
        drive.frames[number].size, drive.frames[number].digest = sent.video_bytes(len(drive.outputs)), ""
        _put_on_air(drive, drive.frames[number], sent)
    for sent in (sent for sent in aired if sent.reference_distance):
        reference = drive.on_air[sent.stream, sent.name - sent.reference_distance]
        drive.on_air[sent.stream, sent.name].reference = reference.number


def _add_labelled_outputs(drive: Drive, rows: list[Any]) -> None:
    """A decoded picture is the camera's newest that bore its label."""
    captured = [frame.captured for frame in drive.frames]
    for car, at, finished, label in rows:
        newest = bisect_left(captured, at) - 1
        number = None if label is None else newest - (newest - label) % LABELS
        drive.outputs[car].append(Output(at, finished, None if number is None or number < 0 else number, ""))
    for outputs in drive.outputs.values():
        outputs.sort(key=lambda output: output.at)


def _load_links(drive: Drive, folder: Path, plan: Plan, start: float) -> None:
    sites = {address: site for site, address in enumerate(plan.addresses)}
    parse = cache(wire.parse)
    for car in drive.convoy.cars:
        for at, (host, _), _, size, payload in capture.read(folder / f"radio-{car}.pcap", start):
            side = drive.aired if host == radio_address(drive.convoy, car) else drive.heard
            side.append(Datagram(at, car, -1, size, parse(payload, size - 28)))
        for at, source, destination, size, payload in capture.read(folder / f"modem-{car}.pcap", start):
            side, far = (drive.up, destination) if source[0] == MODEM_ADDRESS else (drive.delivered, source)
            side.append(Datagram(at, car, sites.get(far, -1), size, parse(payload, size - 28),
                                 mark=capture.mark(payload)))


def _load_drive(record: Record, number: int, folder: Path) -> None:
    machine = str(folder.parent)
    if machine not in record.answers:
        _load_answers(record, folder.parent)
    drive = Drive(record.plan.convoys[number], machine,
                  [answer for answer in record.answers[machine] if answer.question == IN_FULL])
    road, driver = read_log(folder / "road.jsonl"), read_log(folder / "driver.jsonl")
    drive.frames = _frames(road["captured"])
    drive.outputs = {car: [Output(*row[1:]) for row in road["output"] if row[0] == car]
                     for car in drive.convoy.cars[1:]}
    drive.departures = {mark: (at, car) for car, at, mark in reversed(road["up"])}
    drive.arrivals = {mark: at for at, mark in reversed(road["down"])}
    _load_links(drive, folder, record.plan, driver["start"][0][0])
    aired = air.broadcasts((sent.at, sent.message) for sent in drive.aired)
    if drive.convoy.kind == ENCODED:
        _match_by_time(drive, aired)
        _add_labelled_outputs(drive, road["labelled"])
    else:
        _match_by_size(drive, aired)
    _part_streams(drive.frames)
    drive.moves = [(car, at, site) for car, at, site in driver["moved"]]
    drive.flags = [(at, flagged) for at, flagged in driver["below floor"]]
    drive.absences = [Absence(*row) for row in driver["absent"]]
    drive.stalls = [(start, stop) for start, stop in read_log(folder / "stalls.jsonl")["stall"]]
    record.exits += [(f"car {car}", code) for car, code in driver["exited"]]
    record.drives.append(drive)


def _row(cells: dict[str, str]) -> Row:
    stream = wire.split_day(int(cells["stream"].removeprefix("s"), 16))[1] if "stream" in cells else -1
    return Row(int(cells.get("car", -1)), stream, int(cells.get("site", -1)), cells.get("day", ""),
               int(cells["up_bytes"]), int(cells["down_bytes"]), int(cells["adjustment_bytes"]))


def _load_answers(record: Record, folder: Path) -> None:
    rows = read_log(folder / "ledger.jsonl")
    record.start = rows["start"][0][0]
    record.answers[str(folder)] = sorted(
        (Answer(question, asked, answered, code, [_row(cells) for cells in csv.DictReader(text.splitlines())],
                complaint) for question, asked, answered, code, text, complaint in rows["answer"]),
        key=lambda answer: answer.asked)


def _only(folder: Path, name: str) -> Path:
    found = list(folder.rglob(name))
    if len(found) != 1:
        raise BrokenRecord(f"{folder} must hold one {name}, and holds {len(found)}")
    return found[0]


def _load_site(record: Record, number: int, folder: Path) -> None:
    rows = read_log(folder / "faults.jsonl")
    address = record.plan.addresses[number]
    packets = list(capture.read(folder / "port.pcap", rows["start"][0][0]))
    stalls = rows["stall"] + read_log(folder / "stalls.jsonl")["stall"]
    record.sites.append(Site(str(folder.parent), [one for one in packets if one.source == address],
                             [one for one in packets if one.destination == address],
                             [(start, stop) for start, stop in stalls],
                             {planned: (began, applied) for planned, began, applied in rows["fault"]}))
    record.power_losses += len(rows["power lost"])
    record.exits += [(f"relay {number}", code) for code, in rows["exited"]]


def load(folder: Path) -> Record:
    """`folder` holds plan.json, and the roles' output anywhere below it."""
    gc.disable()  # Millions of lasting objects and no cycles: collecting would double the time.
    record = Record(Plan.load(folder))
    for number in range(len(record.plan.convoys)):
        _load_drive(record, number, _only(folder, f"convoy-{number}"))
    for number in record.plan.sites:
        _load_site(record, number, _only(folder, f"site-{number}"))
    return record
