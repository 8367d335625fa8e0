"""Promise 5's proof that a path is of use: frames are really rescued, for each receiver and for all."""

from collections import Counter
from math import inf

from .budget import CAP, WINDOW, Bill, Tally
from .record import Frame, Record
from .verdict import Verdict
from .viewer import LIMIT, Viewer, streams

_CHANCES_OF_ONE, _CHANCES_OF_ALL = 20, 50


def _chances(viewer: Viewer, frames: list[Frame]) -> list[tuple[Frame, bool]]:
    """The frames that were rescued (True), and the easy ones that were not."""
    convoy, joined, found = viewer.drive.convoy, viewer.joined(frames), []
    for frame in frames:
        at, lost = frame.captured, viewer.lost(frame, frame.deadline)
        if at < joined or not lost or not frame.count:
            continue
        if frame.number in viewer.shown:
            found.append((frame, True))
        elif (lost <= 2 and not convoy.burst_loss(at) and viewer.has_reference(frame) and not frame.lag
              and convoy.rate_share(at) == convoy.rate_share(at - 1) == 1
              and not any(one.at < frame.deadline and at < one.until + LIMIT for one in viewer.cell)):
            found.append((frame, False))
    return found


def _check_never_stop(viewer: Viewer, frames: list[Frame], chances: list[tuple[Frame, bool]],
                      verdict: Verdict) -> None:
    """Chances do not count within 2 s of a rescue or a fault, or with over 85% of the cap used."""
    drive = viewer.drive
    onsets = [stop for fault in drive.faults for _, stop in viewer.onsets(fault)]
    video = Tally([(frame.captured, frame.size) for frame in frames if frame.count])
    bill, last, wasted = Bill(drive.up + drive.down), viewer.joined(frames), 0
    for frame, rescued in chances:
        at = frame.captured
        since = max(at - WINDOW, frames[0].captured)
        if rescued:
            last, wasted = at, 0
        elif (not any(0 <= at - event < LIMIT for event in (last, *onsets))
              and bill.between(since, at) < 0.85 * CAP * video.between(since, at)):
            wasted += 1
            verdict.keep_worst("failover.chances_wasted_in_a_row_max", wasted)
            if wasted == _CHANCES_OF_ONE:
                verdict.fail("failover.rescues_stopped", at, f"car {viewer.car}, since {last:.3f} s")


def check(record: Record, verdict: Verdict) -> None:
    watched = [(viewer, frames, _chances(viewer, frames)) for viewer, frames in streams(record)]
    for viewer, frames, chances in watched:
        verdict.figures["frames.rescued"] += sum(rescued for _, rescued in chances)
        _check_never_stop(viewer, frames, chances, verdict)
    for fault in record.plan.faults:
        together: Counter[bool] = Counter()
        for viewer, frames, chances in watched:
            back = min((wait.start + LIMIT if fault.kind == "lossy" else wait.back
                        for wait in viewer.waits(frames, fault)), default=inf)
            own = Counter(rescued for frame, rescued in chances
                          if back <= frame.captured and frame.deadline < fault.until)
            together += own
            if own[False] >= _CHANCES_OF_ONE and not own[True]:
                verdict.fail("failover.no_rescues", fault.at,
                             f"of car {viewer.car}'s {own[False]} easy frames in {fault}")
        verdict.figures["failover.frames_rescued_during_faults"] += together[True]
        if together[False] >= _CHANCES_OF_ALL and not together[True]:
            verdict.fail("failover.no_rescues", fault.at, f"of {together[False]} easy frames in {fault}")
    if not verdict.figures["failover.frames_rescued_during_faults"]:
        verdict.fail("failover.no_rescues", 0, "no affected stream had a frame rescued during any fault")
