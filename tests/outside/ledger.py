"""Promise 4: a sure answer has all that was acknowledged, no more than was sent, and in the end all of it."""

from collections import Counter, defaultdict
from dataclasses import replace

from . import wire
from .answers import cars_lacking
from .record import Answer, Datagram, Drive, LedgerKey, Record
from .verdict import Verdict

_GAP_WITH_FAULTS = 0.005

Line = tuple[LedgerKey, str]


def acknowledgements(drive: Drive) -> list[tuple[float, int, wire.Entry]]:
    """Each entry of each report, with the earliest time at which a relay may have sent its acknowledgement.

    An entry of the car's present run gets a writer below 0.
    """
    reports: dict[tuple[int, int | None], list[wire.Entry]] = {}
    found = []
    for sent in sorted(drive.up + drive.down, key=lambda sent: sent.at):
        message = sent.message
        if message.entries:
            run = -1 - drive.restarts(sent.car, sent.at)
            reports[sent.car, message.report] = [replace(entry, writer=entry.writer or run)
                                                 for entry in message.entries]
        elif message.kind >= wire.ATTACHED and message.report is not None:
            found += [(sent.earliest, sent.car, entry) for entry in reports[sent.car, message.report]]
    return found


def _saved(acknowledged: list[tuple[float, int, wire.Entry]], by: float) -> Counter[Line]:
    """Entries are running totals, one for each day and each run of a car.

    A run's writer is named only after it has ended, so the two kinds of name are summed apart, and
    so are the relays' counts.
    """
    newest: Counter[tuple[str, Line, int, int]] = Counter()
    for at, car, entry in acknowledged:
        if at < by and entry.writer is not None:
            counter = "relay" if entry.by_relay else "present run" if entry.writer < 0 else "ended run"
            for direction, size in (("up", entry.up), ("down", entry.down)):
                key = (counter, ((car, entry.stream, entry.site), direction), entry.day, entry.writer)
                newest[key] = max(newest[key], size)
    sums: dict[str, Counter[Line]] = defaultdict(Counter)
    for (counter, line, _, _), size in newest.items():
        sums[counter][line] += size
    return sums["relay"] | sums["present run"] | sums["ended run"]


def _metered(drive: Drive, by: float) -> Counter[Line]:
    totals: Counter[Line] = Counter()
    for direction, datagrams in (("up", drive.up), ("down", drive.down)):
        for sent in datagrams:
            if sent.at <= by:
                totals[(sent.car, sent.message.stream, sent.site), direction] += sent.size
    return totals


def _billed(drive: Drive, answer: Answer) -> Counter[Line]:
    totals: Counter[Line] = Counter()
    for row in answer.rows:
        if row.car in drive.convoy.cars:
            totals[row[:3], "up"] += row.up
            totals[row[:3], "down"] += row.down
    return totals


def _name(line: Line) -> str:
    return "car %d, stream %x, site %d, " % line[0] + line[1]


def _check_answers(drive: Drive, verdict: Verdict) -> None:
    acknowledged = acknowledgements(drive)
    verdict.figures["ledger.entries_acknowledged"] += len(acknowledged)
    for answer in drive.answers:
        if (lacking := cars_lacking(answer)) is None:
            continue
        billed, metered = _billed(drive, answer), _metered(drive, answer.answered)
        for line, size in _saved(acknowledged, answer.asked).items():
            if billed[line] < size and line[0][0] not in lacking:
                verdict.fail("ledger.acknowledged_entry_lost", answer.asked,
                             f"{_name(line)}: {billed[line]} billed, {size} acknowledged")
        for line, size in billed.items():
            if size > metered[line]:
                verdict.fail("ledger.double_counted", answer.asked,
                             f"{_name(line)}: {size} billed, {metered[line]} sent")


def _last_seconds(record: Record, downlinks: list[Datagram]) -> int:
    """Of those bytes, the ones that a relay sent in the second before we killed it."""
    kills = [(fault.site, fault.at if fault.kind == "kill" else fault.until) for fault in record.plan.faults
             if fault.kind in ("kill", "replaced", "twin")]
    return sum(sent.size for sent in downlinks for site, at in kills
               if sent.site == site and at - 1 < sent.at < at + 0.1)


def _check_complete(record: Record, start: float, stop: float, verdict: Verdict) -> None:
    """Differences are summed line by line, so they cannot cancel. Nothing is set aside."""
    gap = total = short = 0
    undelivered: list[Datagram] = []
    for drive in record.drives:
        sure = [answer for answer in drive.answers if answer.code == 0 and start <= answer.asked < stop]
        if not sure:
            verdict.fail("ledger.no_settled_answer", start, f"no sure answer by {stop} s")
            return
        billed, metered = _billed(drive, sure[0]), _metered(drive, stop)
        gap += (billed - metered).total() + (metered - billed).total()
        total += metered.total()
        arrived = {seen.mark for seen in drive.delivered}
        undelivered += [sent for sent in drive.down if sent.mark not in arrived]
        short += sum(size for (_, direction), size in (metered - billed).items() if direction == "down")
    lost, last_seconds = sum(sent.size for sent in undelivered), _last_seconds(record, undelivered)
    verdict.keep_worst("ledger.undelivered_bytes", lost)
    verdict.keep_worst("ledger.downlink_bytes_short", short)
    if short - last_seconds > (lost - last_seconds) / 2:
        verdict.fail("ledger.undelivered_not_billed", start, f"{short} bytes short, and {lost} undelivered")
    verdict.keep_worst("ledger.gap_share", gap / max(total, 1))
    if gap > _GAP_WITH_FAULTS * total:
        verdict.fail("ledger.incomplete", start, f"{gap} bytes away from the capture's {total}")


def check(record: Record, verdict: Verdict) -> None:
    plan = record.plan
    verdict.figures["ledger.power_losses"] = record.power_losses
    for drive in record.drives:
        _check_answers(drive, verdict)
    _check_complete(record, plan.settled, plan.blackout, verdict)
    _check_complete(record, plan.blackout, plan.end, verdict)
