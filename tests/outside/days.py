"""Bytes are billed under the day on which they were sent, unless two wrong clocks met."""

from collections import Counter
from math import inf

from . import wire
from .queries import IN_FULL, day_of
from .record import Record, Row
from .verdict import Verdict

_UNDATED = ""

Leg = tuple[int, int, int, str]


def _named_days(record: Record, verdict: Verdict) -> Counter[Leg]:
    """Bytes by the day that their datagrams name, for a convoy from when it met the second wrong clock."""
    named: Counter[Leg] = Counter()
    if not record.plan.two_wrong_dates:
        return named
    relay, car = record.plan.two_wrong_dates
    for drive in record.drives:
        datagrams = drive.up + drive.down
        visits = [sent for sent in datagrams
                  if sent.site == relay.who and relay.covers(sent.at) and car.covers(sent.at)]
        verdict.figures["ledger.bytes_between_two_wrong_clocks"] += sum(
            sent.size for sent in visits if sent.car == car.who)
        met = min((sent.earliest for sent in visits), default=inf)
        for sent in (sent for sent in datagrams if sent.at >= met):
            day = _UNDATED if sent.message.day == wire.NO_DAY else day_of(sent.message.day * 86400)
            named[sent.car, sent.message.stream, sent.site, day] += sent.size
    return named


def _allowed(row: Row, named: Counter[Leg]) -> int:
    return named[row[:4]] + named[row.car, row.stream, row.site, _UNDATED]


def check(record: Record, verdict: Verdict) -> None:
    """An adjustment belongs to a later day than its bytes."""
    days, named = {day_of(record.start), day_of(record.start + record.plan.end)}, _named_days(record, verdict)
    wrong: dict[Leg, tuple[float, Row]] = {}
    for answer in (answer for answers in record.answers.values() for answer in answers
                   if answer.code == 0 and answer.question == IN_FULL):
        misdated = [(row, row.up + row.down - row.adjustment) for row in answer.rows if row.day not in days]
        verdict.keep_worst("ledger.misdated_bytes", sum(size for _, size in misdated))
        for row, size in misdated:
            if size > _allowed(row, named):
                wrong.setdefault(row[:4], (answer.asked, row))
    for at, row in sorted(wrong.values()):
        verdict.fail("ledger.wrong_day", at, str(row))
