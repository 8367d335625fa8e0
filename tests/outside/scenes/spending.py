"""Promises 2 and 3 for a scene, whose streams are known only from the air."""

from bisect import bisect_right
from collections import Counter
from math import inf

from .. import air, budget, wire
from ..plan import CAPTURE_DELAY, LEG_DELAY
from ..record import LIFE, Datagram
from ..verdict import Verdict
from .links import Traffic

_STAMPS_PER_S = 1e6
_GAP_THAT_ENDS_A_STREAM = 0.2

Spell = list[tuple[float, int]]


def _named_spells(traffic: Traffic, sender: int, receivers: int) -> list[tuple[int, Spell]]:
    """Each stream's stamps have a zero of their own. Its quickest frame is taken to have left at once."""
    aired = air.broadcasts((sent.at, sent.message) for sent in traffic.aired if sent.car == sender)
    zeros: dict[int, int] = {}
    stamps = [(frame.capture_stamp - zeros.setdefault(frame.stream, frame.capture_stamp)) % 2**32
              / _STAMPS_PER_S for frame in aired]
    offsets: dict[int, float] = {}
    for frame, stamp in zip(aired, stamps):
        offsets[frame.stream] = min(offsets.get(frame.stream, inf), frame.began - stamp)
    found: list[tuple[int, Spell]] = []
    name, before = -1, -inf
    for frame, stamp in zip(aired, stamps):
        if frame.stream != name or stamp - before > _GAP_THAT_ENDS_A_STREAM:
            found.append((frame.stream, []))
        found[-1][1].append((stamp + offsets[frame.stream], frame.video_bytes(receivers)))
        name, before = frame.stream, stamp
    return found


def spells(traffic: Traffic, sender: int, receivers: int) -> list[Spell]:
    """That car's streams, as capture times and sizes."""
    return [spell for _, spell in _named_spells(traffic, sender, receivers)]


def check_cap(traffic: Traffic, convoy: list[int], verdict: Verdict) -> None:
    """The first car of `convoy` sends. No window is excused, however small its frames.

    Each datagram goes to the latest stream among those that bore the name that it gives.
    """
    verdict.keep_worst("machine.links_lag_ms_max", traffic.lag_max * 1000)
    found = _named_spells(traffic, convoy[0], len(convoy) - 1)
    bills: list[list[Datagram]] = [[] for _ in found]
    for sent in (sent for sent in traffic.up + traffic.down if sent.car in convoy):
        if named := [number for number, (name, _) in enumerate(found) if name == sent.message.stream]:
            bills[max((n for n in named if found[n][1][0][0] <= sent.at), default=named[0])].append(sent)
        else:
            verdict.fail("budget.no_stream_named", sent.at, f"car {sent.car}, stream {sent.message.stream:x}")
    for (_, spell), bill in zip(found, bills):
        budget.check_stream(convoy[0], 0, spell, budget.Bill(bill), verdict)


def check_repairs(traffic: Traffic, convoy: list[int], captured: list[float], verdict: Verdict) -> None:
    """A frame on the air is taken for the newest that the camera had handed over."""
    deadlines = {(frame.stream, frame.name):
                 captured[bisect_right(captured, frame.began - CAPTURE_DELAY / 2) - 1] + LIFE
                 for frame in air.broadcasts((sent.at, sent.message) for sent in traffic.aired
                                             if sent.car == convoy[0])}
    sends: Counter[tuple[int, int, tuple[int, int]]] = Counter()
    for sent in (sent for sent in traffic.up + traffic.down if sent.car in convoy):
        message = sent.message
        if message.kind not in (wire.UPLOAD, wire.RELEASE, wire.REPAIR):
            continue
        packet, down = message.packets[0], message.kind == wire.REPAIR
        left = deadlines.get((message.stream, packet[0]), -inf) - sent.at
        verdict.keep_least("late_sent.ms_left_min", left * 1000)
        if left < LEG_DELAY[0] * (1 if down else 2):
            verdict.fail(f"late_sent.{'downlink' if down else 'uplink'}", sent.at,
                         f"car {sent.car}, packet {packet}, with {left * 1000:.2f} ms left")
        verdict.figures["once.packets_sent"] += down
        sends[sent.car, message.stream, packet] += down
        if down and sends[sent.car, message.stream, packet] == 2:
            verdict.fail("once.sent_twice", sent.at, f"car {sent.car}, packet {packet}")
