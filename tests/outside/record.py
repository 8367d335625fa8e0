"""Joins what the roles wrote into one record. A record with a hole in it is refused, never judged."""

import csv
import json
from collections import defaultdict
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Any

from . import capture, wire
from .capture import Packet
from .cars import radio_address
from .machine import BrokenRecord
from .plan import CAPTURE_DELAY, Absence, Convoy, Fault, Plan
from .road import MODEM_ADDRESS

LIFE = 0.050
_CAMERA_DRIFT = 0.002

Span = tuple[float, float]
LedgerKey = tuple[int, int, int]


@dataclass
class Frame:
    """`deadline` is later than capture + 50 ms only if our camera was too late for the car to know it."""

    number: int
    captured: float
    deadline: float
    key: bool
    size: int
    digest: str
    session: int
    count: int = 0


@dataclass
class Output:
    """`number` is VIEW_LOST for the blank picture, and None for a picture that is neither that nor ours."""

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

    @property
    def earliest(self) -> float:
        return self.at - self.doubt


@dataclass
class Answer:
    asked: float
    answered: float
    code: int
    rows: list[tuple[LedgerKey, int, int]]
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
    plan: Plan
    drives: list[Drive] = field(default_factory=list)
    sites: list[Site] = field(default_factory=list)
    power_losses: int = 0
    exits: list[tuple[str, object]] = field(default_factory=list)


def _rows(path: Path) -> dict[str, list[Any]]:
    rows: dict[str, list[Any]] = defaultdict(list)
    for line in path.read_text().splitlines() if path.exists() else []:
        kind, *values = json.loads(line)
        rows[kind].append(values)
    if "end" not in rows:
        raise BrokenRecord(f"{path} is missing or unfinished")
    return rows


def _frames(rows: list[Any]) -> list[Frame]:
    frames: list[Frame] = []
    session, lag = 0, 0.0
    for number, captured, handed, key, size, digest in rows:
        gap = captured - frames[-1].captured if frames else 1.0
        own_lag = max(0.0, handed - captured - CAPTURE_DELAY)
        session += gap > 0.2
        lag = own_lag if gap > 0.2 else min(own_lag, lag + _CAMERA_DRIFT * gap)
        frames.append(Frame(number, captured, captured + LIFE + lag, key, size, digest, session))
    return frames


def _match_frames(drive: Drive) -> None:
    """A frame on the air is the camera's newest of exactly that size. The product's stamps are not used."""
    by_size = defaultdict(list)
    for frame in drive.frames:
        by_size[frame.size].append(frame)
    for sent in drive.aired:
        message = sent.message
        if message.kind == wire.VIDEO and message.packets[0][1] == message.count - 1:
            size = (message.count - 1) * wire.PACKET_VIDEO_BYTES + message.video_bytes
            size -= wire.RECEIVER_TAG_BYTES
            earlier = [frame for frame in by_size[size] if frame.captured < sent.at]
            if not earlier:
                raise BrokenRecord(f"at {sent.at:.3f} s car {sent.car} aired a frame of no known size")
            earlier[-1].count = message.count
            drive.on_air[message.stream, message.packets[0][0]] = earlier[-1]


def _load_links(drive: Drive, folder: Path, plan: Plan, start: float) -> None:
    sites = {address: site for site, address in enumerate(plan.addresses)}
    for car in drive.convoy.cars:
        for at, (host, _), _, size, payload in capture.read(folder / f"radio-{car}.pcap", start):
            side = drive.aired if host == radio_address(drive.convoy, car) else drive.heard
            side.append(Datagram(at, car, -1, size, wire.parse(payload, size - 28)))
        for at, source, destination, size, payload in capture.read(folder / f"modem-{car}.pcap", start):
            side, far = (drive.up, destination) if source[0] == MODEM_ADDRESS else (drive.delivered, source)
            side.append(Datagram(at, car, sites.get(far, -1), size, wire.parse(payload, size - 28)))


def _load_drive(record: Record, number: int, folder: Path, answers: list[Answer]) -> None:
    drive = Drive(record.plan.convoys[number], str(folder.parent), answers)
    road, driver = _rows(folder / "road.jsonl"), _rows(folder / "driver.jsonl")
    drive.frames = _frames(road["captured"])
    drive.outputs = {car: [Output(*row[1:]) for row in road["output"] if row[0] == car]
                     for car in drive.convoy.cars[1:]}
    drive.departures = {mark: (at, car) for car, at, mark in reversed(road["up"])}
    drive.arrivals = {mark: at for at, mark in reversed(road["down"])}
    _load_links(drive, folder, record.plan, driver["start"][0][0])
    _match_frames(drive)
    drive.moves = [(car, at, site) for car, at, site in driver["moved"]]
    drive.flags = [(at, flagged) for at, flagged in driver["below floor"]]
    drive.absences = [Absence(*row) for row in driver["absent"]]
    drive.stalls = [(start, stop) for start, stop in _rows(folder / "stalls.jsonl")["stall"]]
    record.exits += [(f"car {car}", code) for car, code in driver["exited"]]
    record.drives.append(drive)


def _answers(path: Path) -> list[Answer]:
    return [Answer(asked, answered, code,
                   [((int(row["car"]), int(row["stream"].removeprefix("s"), 16) % 2**48, int(row["site"])),
                     int(row["up_bytes"]), int(row["down_bytes"]))
                    for row in csv.DictReader(text.splitlines())], complaint)
            for asked, answered, code, text, complaint in _rows(path)["answer"]]


def _only(folder: Path, name: str) -> Path:
    found = list(folder.rglob(name))
    if len(found) != 1:
        raise BrokenRecord(f"{folder} must hold one {name}, and holds {len(found)}")
    return found[0]


def _load_site(record: Record, number: int, folder: Path) -> None:
    rows = _rows(folder / "faults.jsonl")
    address = record.plan.addresses[number]
    packets = list(capture.read(folder / "port.pcap", rows["start"][0][0]))
    stalls = rows["stall"] + _rows(folder / "stalls.jsonl")["stall"]
    record.sites.append(Site(str(folder.parent), [one for one in packets if one.source == address],
                             [one for one in packets if one.destination == address],
                             [(start, stop) for start, stop in stalls],
                             {planned: (began, applied) for planned, began, applied in rows["fault"]}))
    record.power_losses += len(rows["power lost"])
    record.exits += [(f"relay {number}", code) for code, in rows["exited"]]


def load(folder: Path) -> Record:
    """`folder` holds plan.json, and the roles' output anywhere below it."""
    record = Record(Plan.load(folder))
    for number in range(len(record.plan.convoys)):
        found = _only(folder, f"convoy-{number}")
        _load_drive(record, number, found, _answers(found.parent / "ledger.jsonl"))
    for number in record.plan.sites:
        _load_site(record, number, _only(folder, f"site-{number}"))
    return record
