"""Promise 4 over weeks: whatever was acknowledged is billed exactly once, whatever the dates."""

from collections import Counter
from collections.abc import Callable
from functools import partial

from .. import wire
from ..queries import day_of
from ..record import Datagram
from ..verdict import Verdict
from .weeks import DAY, Bill, Run, Weeks, true_day

_DIRECTIONS = ("up", "down")
_GAP_WITH_FAULTS = 0.005
_STATED = ("car", "stream", "site", "up_bytes", "down_bytes")

Leg = tuple[int, int, int, str]
Total = tuple[int, str]
Acknowledged = tuple[float, int, int, wire.Entry]


def run_of(weeks: Weeks, car: int, at: float) -> Run:
    return [run for run in weeks.runs if run.car == car and run.began <= at][-1]


def acknowledgements(weeks: Weeks) -> list[Acknowledged]:
    """When each entry was acknowledged, with its car and its writer."""
    first_named = {name: sent.at for sent in reversed(weeks.traffic.up)
                   for name in sent.message.writers.items()}
    writers = {(car, run_of(weeks, car, at).began): writer
               for (car, writer), at in sorted(first_named.items(), key=lambda item: item[1])}
    reports: dict[tuple[int, int | None], tuple[float, list[wire.Entry]]] = {}
    found = []
    for sent in sorted(weeks.traffic.up + weeks.traffic.down, key=lambda sent: sent.at):
        message = sent.message
        if message.kind < wire.ATTACHED and message.report is not None:
            reports[sent.car, message.report] = run_of(weeks, sent.car, sent.at).began, message.entries
        elif message.report is not None:
            run, entries = reports[sent.car, message.report]
            found += [(sent.at, sent.car, entry.writer or writers[sent.car, run], entry) for entry in entries]
    return found


def _legs(bill: Bill) -> Counter[Leg]:
    legs: Counter[Leg] = Counter()
    for line in bill.lines:
        name = wire.split_day(int(line["stream"].removeprefix("s"), 16))[1]
        for direction in _DIRECTIONS:
            legs[int(line["car"]), name, int(line["site"]), direction] += int(line[f"{direction}_bytes"])
    return legs


def _owed(acknowledged: list[Acknowledged], bills: list[Bill], by: float) -> Counter[Leg]:
    """A leg is billed at the larger of its ends' counts. Earlier bills show what the relays had counted."""
    newest: Counter[tuple[bool, Leg, int, int]] = Counter()
    for at, car, writer, entry in acknowledged:
        for direction, size in zip(_DIRECTIONS, (entry.up, entry.down)) if at < by else ():
            key = (entry.by_relay, (car, entry.stream, entry.site, direction), entry.day, writer)
            newest[key] = max(newest[key], size)
    ends: dict[bool, Counter[Leg]] = {False: Counter(), True: Counter()}
    for (by_relay, leg, _, _), size in newest.items():
        ends[by_relay][leg] += size
    owed = ends[False] | ends[True]
    for bill in (bill for bill in bills if bill.answered < by):
        owed |= _legs(bill)
    return owed


def _billed(bill: Bill) -> Counter[Total]:
    totals: Counter[Total] = Counter()
    for line in bill.lines:
        for direction in _DIRECTIONS:
            totals[int(line["car"]), direction] += int(line[f"{direction}_bytes"])
    return totals


def _leg_of(sent: Datagram) -> Leg:
    return sent.car, sent.message.stream, sent.site, _DIRECTIONS[sent.message.kind >= wire.ATTACHED]


def _check_no_leg_too_large(weeks: Weeks, bill: Bill, verdict: Verdict) -> None:
    """So one leg's excess cannot hide behind another's loss."""
    excess = _legs(bill)
    for sent in weeks.traffic.up + weeks.traffic.down:
        excess[_leg_of(sent)] -= sent.size * (sent.at <= bill.answered)
    for leg, size in excess.items():
        if size > 0:
            verdict.fail("ledger.double_counted", bill.asked, f"{leg} has {size} bytes more than were sent")


def _metered(weeks: Weeks, by: float) -> Counter[Total]:
    totals: Counter[Total] = Counter()
    for direction, datagrams in zip(_DIRECTIONS, (weeks.traffic.up, weeks.traffic.down)):
        for sent in datagrams:
            totals[sent.car, direction] += sent.size * (sent.at <= by)
    return totals


def check_totals(weeks: Weeks, sure: list[Bill], verdict: Verdict) -> None:
    acknowledged = acknowledgements(weeks)
    verdict.figures["ledger.entries_acknowledged"] = len(acknowledged)
    highest: Counter[Total] = Counter()
    for bill in (bill for bill in sure if bill.whole):
        billed, metered, legs = _billed(bill), _metered(weeks, bill.answered), _legs(bill)
        for leg, size in _owed(acknowledged, sure, bill.asked).items():
            if legs[leg] < size:
                verdict.fail("ledger.acknowledged_entry_lost", bill.asked, f"{leg} has {legs[leg]} of {size}")
        _check_no_leg_too_large(weeks, bill, verdict)
        for total in billed | highest:
            case = f"on {day_of(bill.day * DAY)}, car {total[0]} is billed {billed[total]} {total[1]}"
            if billed[total] > metered[total]:
                verdict.fail("ledger.double_counted", bill.asked, f"{case}, and {metered[total]} were sent")
            if billed[total] < highest[total]:
                verdict.fail("ledger.total_fell", bill.asked, f"{case}, after {highest[total]}")
        highest |= billed


def _check_closed_days(whole: list[Bill], verdict: Verdict) -> None:
    """A day is closed once a bill shows it with some bytes, none of which are open."""
    closed: dict[str, set[tuple[str, ...]]] = {}
    for bill in whole:
        for day in {line["day"] for line in bill.lines} | set(closed):
            lines = [line for line in bill.lines if line["day"] == day]
            statement = {tuple(line[column] for column in _STATED) for line in lines}
            if day not in closed and (any(int(line["open_bytes"]) for line in lines)
                                      or not any(int(line["bytes"]) for line in lines)):
                continue
            if day >= day_of(bill.day * DAY):
                verdict.fail("ledger.closed_too_soon", bill.asked, f"{day}, on {day_of(bill.day * DAY)}")
            verdict.figures["ledger.closed_day_readings"] += 1
            if closed.setdefault(day, statement) != statement:
                verdict.fail("ledger.closed_day_changed", bill.asked, f"{day}: {closed[day] ^ statement}")
        verdict.keep_worst("ledger.adjustment_bytes", sum(int(one["adjustment_bytes"]) for one in bill.lines))


def _check_days_named(weeks: Weeks, verdict: Verdict) -> None:
    for sent in weeks.traffic.up:
        visit = run_of(weeks, sent.car, sent.at).visit
        if sent.message.day in (wire.NO_DAY, true_day(visit)):
            continue
        verdict.figures["ledger.misdated_bytes"] += sent.size
        if len(visit.wrong) < 2:
            verdict.fail("ledger.wrong_day", sent.at, f"car {sent.car} named day {sent.message.day} on day "
                         f"{true_day(visit)}, with {visit.wrong or 'no clock'} wrong")


def _known_to_no_one(weeks: Weeks, sent: Datagram) -> bool:
    """It was lost, and its sender forgot it: that was killed within a second, or its disk was put back."""
    if sent.mark not in weeks.traffic.lost:
        return False
    run = run_of(weeks, sent.car, sent.at)
    if sent.message.kind >= wire.ATTACHED:
        return sent.site in run.visit.failing
    following = [one.trip for one in weeks.runs if one.car == sent.car and one.began > run.began][:1]
    return (run.trip.killed and sent.at > run.ended - 1.2
            or any(trip.rolled_back and (trip.midway or not run.trip.copied) for trip in following))


def check_complete(weeks: Weeks, last: Bill, set_aside: Callable[[Datagram], bool], verdict: Verdict) -> None:
    """Leg by leg, so that what is set aside in one excuses nothing in another."""
    owed: Counter[Leg] = Counter()
    for sent in weeks.traffic.up + weeks.traffic.down:
        verdict.figures["ledger.bytes"] += sent.size
        if set_aside(sent):
            verdict.figures["ledger.set_aside_bytes"] += sent.size
        else:
            owed[_leg_of(sent)] += sent.size
    short = owed - _legs(last)
    verdict.figures["ledger.short_bytes"] = short.total()
    if short.total() > _GAP_WITH_FAULTS * verdict.figures["ledger.bytes"]:
        verdict.fail("ledger.incomplete", last.asked, f"{short.total()} bytes, as in {short.most_common(3)}")


def judge(weeks: Weeks) -> Verdict:
    """No more relays are ever down than the ledger covers, so every bill must be sure."""
    verdict = Verdict()
    sure = [bill for bill in weeks.bills if bill.code == 0]
    for bill in (bill for bill in weeks.bills if bill.code != 0):
        verdict.fail("ledger.no_settled_answer", bill.asked, bill.complaint)
    check_totals(weeks, sure, verdict)
    _check_closed_days([bill for bill in sure if bill.whole], verdict)
    _check_days_named(weeks, verdict)
    check_complete(weeks, weeks.bills[-1], partial(_known_to_no_one, weeks), verdict)
    verdict.demand("ledger.entries_acknowledged", "ledger.closed_day_readings", "ledger.adjustment_bytes",
                   "ledger.misdated_bytes")
    for case in weeks.bad_exits:
        verdict.fail("process.bad_exit", 0, case)
    return verdict
