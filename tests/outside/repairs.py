"""Promise 2: a packet crosses cellular once for each receiver, only if asked for, and only in time."""

from collections import Counter, defaultdict
from math import inf

from . import wire
from .budget import Tally
from .plan import LEG_DELAY
from .record import LIFE, Datagram, Drive, Frame, Record, Span
from .verdict import TIMER_TOLERANCE, Verdict, arrivals

_BATCH = 64
_HOPELESS_FRAMES = 5

Wanted = tuple[int, int, int]


def _aired_packets(drive: Drive) -> dict[tuple[int, int], set[int]]:
    aired = defaultdict(set)
    for message in (sent.message for sent in drive.aired if sent.message.kind == wire.VIDEO):
        aired[message.stream, message.packets[0][0]].add(message.packets[0][1])
    return aired


def _first_requests(drive: Drive, aired: dict[tuple[int, int], set[int]]) -> dict[Wanted, float]:
    asked: dict[Wanted, float] = {}
    for sent in drive.aired + drive.up:
        message = sent.message
        if message.kind in (wire.DIRECT_FEEDBACK, wire.PROBE_UP):
            rests = [(name, index) for name, first in message.rests for index in aired[message.stream, name]
                     if index >= first]
            for name, index in message.packets + rests:
                if frame := drive.on_air.get((message.stream, name)):
                    key = (sent.car, frame.number, index)
                    asked[key] = min(sent.at, asked.get(key, inf))
    return asked


class _Lateness:
    """The one allowance for stalls: a batch that was in time when a stall began, and left as it ended."""

    def __init__(self, verdict: Verdict) -> None:
        self._verdict = verdict
        self._batches: Counter[tuple[str, int]] = Counter()

    def check(self, sent: Datagram, frame: Frame, legs: int, who: str, stalls: list[Span]) -> None:
        """Doubt about the time of sending counts against the sender."""
        clause = "late_sent.uplink" if legs == 2 else "late_sent.downlink"
        latest, left = frame.deadline - legs * LEG_DELAY[0], (frame.deadline - sent.at) * 1000
        self._verdict.keep_worst("late_sent.doubt_ms_max", sent.doubt * 1000)
        if sent.at <= latest:
            self._verdict.keep_least(f"{clause}_ms_left_min", left)
            return
        case = f"{who} sent for frame {frame.number} with {left:.2f} ms left"
        case += f", or at most {left + sent.doubt * 1000:.2f}" if sent.doubt else ""
        stall = next((number for number, (start, stop) in enumerate(stalls)
                      if start <= latest and abs(sent.at - stop) <= TIMER_TOLERANCE), None)
        if stall is None:
            self._verdict.fail(clause, sent.at, case)
            return
        self._batches[who, stall] += 1
        if self._batches[who, stall] > _BATCH:
            self._verdict.fail("late_sent.more_than_a_batch", sent.at, case)
        else:
            self._verdict.excused.append(f"{sent.at:.4f} s: {case}, after a stall from "
                                         f"{stalls[stall][0]:.4f} s")


def _check_drive(drive: Drive, lateness: _Lateness, verdict: Verdict) -> None:
    aired = _aired_packets(drive)
    asked = _first_requests(drive, aired)
    pauses = [(one.at, one.until) for one in drive.absent(drive.convoy.cars[0], -inf, inf) if not one.killed]
    crossed: set[tuple[str, Wanted]] = set()
    for sent in drive.up + drive.down:
        message = sent.message
        if message.kind not in (wire.UPLOAD, wire.RELEASE, wire.REPAIR):
            continue
        frame = drive.on_air.get((message.stream, message.packets[0][0]))
        if frame is None or any(index not in aired[message.stream, name] for name, index in message.packets):
            verdict.fail("once.unknown_packet", sent.at, f"car {sent.car}, {message.packets}")
            continue
        if message.kind == wire.REPAIR:
            step, receivers = "sent", [sent.car]
            lateness.check(sent, frame, 1, f"relay {sent.site}", drive.relay_stalls[sent.site])
        else:
            step, receivers = "granted", message.cars
            lateness.check(sent, frame, 2, f"car {sent.car}", drive.stalls + pauses)
        if not receivers:
            verdict.fail("once.unasked", sent.at, f"car {sent.car} uploaded frame {frame.number} for nobody")
        for key in ((car, frame.number, index) for car in receivers for _, index in message.packets):
            case = "for car %d, frame %d, packet %d" % key
            if (step, key) in crossed:
                verdict.fail(f"once.{step}_twice", sent.at, case)
            crossed.add((step, key))
            verdict.figures[f"once.packets_{step}"] += 1
            if asked.get(key, inf) > sent.earliest:
                verdict.fail("once.unasked", sent.at, f"{step} {case}")


def _check_half(drive: Drive, grants: list[Datagram], verdict: Verdict) -> None:
    """The sender's second may begin a little to either side of ours."""
    aired = Tally([(sent.at, 1) for sent in drive.aired if sent.message.kind == wire.VIDEO])
    for car in drive.convoy.cars[1:]:
        granted = Tally([(sent.at, len(sent.message.packets)) for sent in grants if car in sent.message.cars])
        for at in granted.times:
            repaired = granted.between(at - 1 + TIMER_TOLERANCE, at)
            packets = aired.between(at - 1 - TIMER_TOLERANCE, at)
            verdict.keep_worst("once.share_of_a_seconds_packets_max", repaired / max(packets, 1))
            if 2 * repaired > packets:
                verdict.fail("once.over_half_of_packets", at, f"car {car}: {repaired} of {packets}")


def _check_hopeless(drive: Drive, grants: list[Datagram], verdict: Verdict) -> None:
    """A path is hopeless while a cell or a relay on it adds more delay than a frame has life."""
    frames: dict[object, set[int]] = defaultdict(set)
    for sent in grants:
        for car in sent.message.cars:
            spells = [(one.at, one.until) for one in drive.convoy.cell
                      if one.who in (sent.car, car) and one.amount >= LIFE]
            spells += [(one.at, one.until) for one in drive.faults
                       if one.kind == "lag" and one.site == sent.site]
            for start in (start for start, stop in spells if start <= sent.at < stop - LIFE):
                late = frames[start, car, sent.message.stream]
                late.add(sent.message.packets[0][0])
                verdict.keep_worst("late_sent.hopeless_frames_max", len(late))
                if len(late) > _HOPELESS_FRAMES and sent.at > start + 1:
                    verdict.fail("late_sent.hopeless", sent.at, f"for car {car} through relay {sent.site}, "
                                 f"frame {len(late)} since {start:.3f} s")


def _count_needless(drive: Drive, grants: list[Datagram], verdict: Verdict) -> None:
    """No promise forbids a repair whose original arrived in time, but it takes budget from real losses."""
    heard = arrivals(drive, drive.heard)
    for message in (sent.message for sent in grants):
        if frame := drive.on_air.get((message.stream, message.packets[0][0])):
            verdict.figures["once.packets_granted_needlessly"] += sum(
                heard[car, frame.number].get(index, inf) <= frame.deadline
                for car in message.cars for _, index in message.packets)


def check(record: Record, verdict: Verdict) -> None:
    lateness = _Lateness(verdict)
    for drive in record.drives:
        _check_drive(drive, lateness, verdict)
        grants = [sent for sent in drive.up if sent.message.kind in (wire.UPLOAD, wire.RELEASE)]
        _check_half(drive, grants, verdict)
        _check_hopeless(drive, grants, verdict)
        _count_needless(drive, grants, verdict)
