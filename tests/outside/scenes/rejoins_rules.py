"""All five promises for viewers that come and go, and the least rate from both sides."""

from bisect import bisect_right
from collections import Counter
from functools import partial
from math import inf

from .. import wire
from ..record import Datagram
from ..verdict import Verdict
from ..viewer import LIMIT, round_trips
from . import crew, spending, weeks_rules
from .crew import Stream
from .rejoins import BAD_CELLS, FAULT_LENGTH, LEAST_MBPS, STREAMS, Rejoins, site_of

_LAST_SECOND = 1.2
# A sender offers its stream twice a second, and the radio may lose an offer or a join.
_JOINING = 1.5


def _check_thin(scene: Rejoins, stream: Stream, verdict: Verdict) -> None:
    traffic, thin = scene.books.traffic, stream.mbps < LEAST_MBPS
    # This fleet has no records, so a handshake tells a car all that there is to hear of revocations.
    handshakes: Counter[tuple[int, int]] = Counter()
    for sent in (sent for sent in traffic.up + traffic.down if thin and sent.car in stream.cars):
        kind = sent.message.kind
        handshakes[sent.car, kind] += 1
        most = (sent.at - traffic.aired[0].at) / LIMIT
        if kind not in (wire.ATTACH, wire.ATTACHED) or handshakes[sent.car, kind] > most:
            verdict.fail("budget.thin_stream_spent", sent.at, f"car {sent.car}")
    for car in stream.cars:
        if (scene.paths[car] == "thin") != thin:
            verdict.fail("failover.least_rate", scene.stop,
                         f"car {car} said {scene.paths[car]!r} at {stream.mbps} Mbps")


def _check_paths(scene: Rejoins, stream: Stream, car: int, verdict: Verdict) -> None:
    """A round trip is owed after each fault, or from its first frame if its site's relay is then dead."""
    traffic = scene.books.traffic
    trips = round_trips((sent for sent in traffic.up + traffic.down if sent.car in stream.cars),
                        stream.cars[0], car, lambda at: bisect_right(scene.kills[car], at))
    shown = [at for at, number in scene.footage.screens[car] if number is not None and number >= 0]
    joins = [next((at for at in shown if at > back), inf) for _, back in scene.away[car]]
    absences = [(began, joined) for (began, _), joined in zip(scene.away[car], joins)]
    deaths = [at for _, at in scene.faults]
    for start in deaths + joins:
        if start + LIMIT > scene.stop or any(at < start + LIMIT and start < end for at, end in absences):
            continue
        wait = min((end for first, end in trips if first >= start), default=inf) - start
        if start not in deaths and not any(site == site_of(stream) and 0 < start - at < FAULT_LENGTH
                                           for site, at in scene.faults):
            verdict.keep_worst("failover.ms_max_after_joining_with_no_fault", min(wait, 1e6) * 1000)
            continue
        verdict.figures["failover.paths_judged"] += 1
        verdict.keep_worst("failover.ms_max", min(wait, 1e6) * 1000)
        if wait > LIMIT:
            verdict.fail("failover.no_repair_path", start, f"car {car} waited {wait:.3f} s after "
                         + ("a relay died" if start in deaths else "it joined"))


def _no_count_survives(scene: Rejoins, sent: Datagram) -> bool:
    """A disk that is put back loses the last second, and all that a bad cell kept it from reporting."""
    relay_forgot = any(site == sent.site and 0 < at - sent.at + 0.01 < _LAST_SECOND
                       for site, at in scene.faults)
    run = weeks_rules.run_of(scene.books, sent.car, sent.at)
    unreported = any(start - _LAST_SECOND < sent.at and run.ended < stop + LIMIT
                     for start, stop, _ in scene.bad_cell[sent.car])
    car_forgot = run.trip.killed and run.ended - sent.at < _LAST_SECOND or run.trip.rolled_back and unreported
    if sent.mark in scene.books.traffic.lost:
        return relay_forgot if sent.message.kind >= wire.ATTACHED else car_forgot
    return relay_forgot and car_forgot


def _check_bills(scene: Rejoins, verdict: Verdict) -> None:
    books, last = scene.books, scene.books.bills[-1]
    weeks_rules.check_totals(books, [bill for bill in books.bills if bill.code == 0], verdict)
    if last.code != 0:
        verdict.fail("ledger.no_settled_answer", last.asked, last.complaint)
    weeks_rules.check_complete(books, last, partial(_no_count_survives, scene), verdict)


def judge(scene: Rejoins) -> Verdict:
    verdict = Verdict()
    for stream in STREAMS:
        captured = scene.footage.captured[stream.cars[0]]
        for car in stream.cars[1:]:
            screen, away = scene.footage.screens[car], [(scene.start, scene.start), *scene.away[car]]
            crew.check_screen(captured, car, screen, [], scene.kills[car], verdict)
            joining = [(at - 0.1, back + _JOINING) for at, back in away]
            crew.check_goes_on(captured, car, screen, joining, verdict)
            if stream.mbps >= LEAST_MBPS and stream not in BAD_CELLS:
                _check_paths(scene, stream, car, verdict)
        _check_thin(scene, stream, verdict)
        spending.check_repairs(scene.books.traffic, stream.cars, captured, verdict)
        spending.check_cap(scene.books.traffic, stream.cars, verdict)
    _check_bills(scene, verdict)
    verdict.figures["run.rejoins"] = sum(map(len, scene.away.values()))
    verdict.demand("once.packets_sent", "failover.paths_judged", "ledger.entries_acknowledged")
    for case in scene.books.bad_exits:
        verdict.fail("process.bad_exit", 0, case)
    return verdict
