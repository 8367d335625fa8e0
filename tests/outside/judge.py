"""Applies every rule to a record, and words the result."""

from . import answers, budget, days, failover, frames, ledger, relay_side, repairs, rescues
from .plan import ENCODED
from .record import Record
from .verdict import Verdict

_EVIDENCE = ("frames.shown", "frames.blankings", "once.packets_granted", "once.packets_sent",
             "budget.worst_window_share", "ledger.entries_acknowledged", "ledger.totals_compared",
             "ledger.closed_day_readings", "ledger.undelivered_bytes", "failover.paths_judged")


def judge(record: Record) -> Verdict:
    record, verdict = relay_side.joined(record), Verdict()
    for promise in (frames, repairs, budget, ledger, answers, days, failover, rescues):
        promise.check(record, verdict)
    for who, code in record.exits:
        if code != 0:
            verdict.fail("process.bad_exit", 0, f"{who} exited with {code}")
    evidence = list(_EVIDENCE)
    if not record.plan.thin:
        evidence += ["budget.streams_below_floor", "frames.lagging_withheld", "late_sent.hopeless_frames_max"]
    if any(drive.convoy.kind == ENCODED for drive in record.drives):
        evidence.append("budget.frames_shrunk")
    if record.plan.two_wrong_dates:
        evidence += ["ledger.bytes_between_two_wrong_clocks", "frames.far_behind_withheld"]
    verdict.demand(*evidence)
    stalls = [stop - start for drive in record.drives for start, stop in drive.stalls]
    verdict.figures["machine.stalls"] = len(stalls)
    verdict.figures["machine.stall_ms_max"] = max(stalls, default=0) * 1000
    verdict.figures["network.downlinks_lost"] = sum(drive.stranded for drive in record.drives)
    return verdict


def describe(verdict: Verdict) -> str:
    lines = [f"{name:42} {round(value, 5)}" for name, value in sorted(verdict.figures.items())]
    lines += [f"excused: {case}" for case in verdict.excused]
    for clause, cases in sorted(verdict.violations.items()):
        lines += [f"BROKEN {clause}: {len(cases)}", *(f"  {case}" for case in cases[:12])]
    return "\n".join(lines + ["Not every promise held." if verdict.violations else "Every promise held."])
