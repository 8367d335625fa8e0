"""Promise 4, by the ledger's answers alone: totals never fall, and a closed day is fixed."""

import re
from collections import Counter
from collections.abc import Iterable
from math import inf

from .queries import CLOSE, IN_FULL, day_of
from .record import Answer, Record, Row
from .verdict import Verdict

_GROUPINGS = (tuple(IN_FULL.split(",")), ("car",), ("site",), ("day",), ())

Total = tuple[tuple[tuple[str, object], ...], str]


def _totals(rows: Iterable[Row], columns: str) -> Counter[Total]:
    """Each total that rows with those columns imply, so that answers to different questions compare."""
    totals: Counter[Total] = Counter()
    groupings = [one for one in _GROUPINGS if set(one) <= set(columns.split(","))]
    for row in rows:
        for grouping in groupings:
            name = tuple((column, getattr(row, column)) for column in grouping)
            totals[name, "up"] += row.up
            totals[name, "down"] += row.down
    return totals


def _check_never_falls(sure: list[Answer], verdict: Verdict) -> None:
    totals = [_totals(answer.rows, answer.question) for answer in sure]
    finished = sorted(range(len(sure)), key=lambda n: -sure[n].answered)
    highest: Counter[Total] = Counter()
    for number in sorted(range(len(sure)), key=lambda n: sure[n].asked):
        answer = sure[number]
        while finished and sure[finished[-1]].answered <= answer.asked:
            highest |= totals[finished.pop()]
        for total, size in highest.items():
            if all(column in answer.question for column, _ in total[0]):
                verdict.figures["ledger.totals_compared"] += 1
                if totals[number][total] < size:
                    verdict.fail("ledger.total_fell", answer.asked,
                                 f"by {answer.question}, {total}: {totals[number][total]} after {size}")


def _check_closed_day(day: str, closes: list[Answer], sure: list[Answer], verdict: Verdict) -> None:
    statements = [answer for answer in closes if answer.code == 0]
    if not statements:
        verdict.fail("ledger.not_closed", 0, "; ".join(answer.complaint for answer in closes[-1:]))
    closed = min((answer.answered for answer in statements), default=inf)
    later = [(answer.asked, _totals((row for row in answer.rows if row.day == day), answer.question))
             for answer in sure if answer.asked >= closed and "day" in answer.question]
    later += [(one.answered, Counter({total: size for total, size in _totals(one.rows, "car").items()
                                      if total[0]})) for one in closes if one.code != 0 and one.rows]
    fixed: dict[Total, int] = {}
    for at, totals in [(one.answered, _totals(one.rows, "car")) for one in statements] + later:
        verdict.figures["ledger.closed_day_readings"] += 1
        for total, size in totals.items():
            if fixed.setdefault(total, size) != size:
                verdict.fail("ledger.closed_day_changed", at, f"{total}: {size}, and {fixed[total]} before")


def cars_lacking(answer: Answer) -> set[int] | None:
    """Those for which it does not vouch, or None if it vouches for no car."""
    if answer.code == 0:
        return set()
    named = re.search(
        r"leaves out \d+ of the \d+ shards, (?:and so cars? ([\d, ]+)|in which no listed car is):",
        answer.complaint)
    return set(map(int, re.findall(r"\d+", named[1] or ""))) if named and answer.rows else None


def _is_rightly_partial(answer: Answer, sure: list[Answer]) -> bool:
    """It names the cars that it lacks, has no figure for them, and no lower figure for any other."""
    lacking = cars_lacking(answer)
    if lacking is None or any(row.car in lacking for row in answer.rows):
        return False
    if answer.question == CLOSE:
        return True  # its figures are compared with the closed day's
    totals = _totals(answer.rows, answer.question)
    return all(_totals((row for row in earlier.rows if row.car not in lacking), answer.question) <= totals
               for earlier in sure if earlier.question == IN_FULL and earlier.answered <= answer.asked)


def check(record: Record, verdict: Verdict) -> None:
    """Each machine's answers are ordered by its own clock."""
    for answers in record.answers.values():
        sure = [answer for answer in answers if answer.code == 0 and answer.question != CLOSE]
        _check_never_falls(sure, verdict)
        _check_closed_day(day_of(record.start), [one for one in answers if one.question == CLOSE], sure,
                          verdict)
        for answer in answers:
            verdict.figures["ledger.answers_unsure" if answer.code else "ledger.answers_sure"] += 1
            if answer.code != 0 and (answer.code != 1 or not answer.complaint
                                     or answer.rows and not _is_rightly_partial(answer, sure)):
                verdict.fail("ledger.unsure_without_saying_so", answer.asked,
                             f"exit code {answer.code}: {answer.complaint}")
