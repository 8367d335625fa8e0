"""Promise 1: frames are whole, in order and fresh, and a display with none goes blank."""

from math import inf

from .plan import ENCODED
from .record import Drive, Record
from .verdict import TIMER_TOLERANCE, Verdict, arrivals, missing, shown, stall_note
from .video import VIEW_LOST

_BLANK_AFTER = 0.200


def _chain_arrived(drive: Drive, number: int | None, car: int, by: float,
                   packets: dict[tuple[int, int], dict[int, float]], sound: set[int]) -> bool:
    """Whether that frame and all that it builds on had reached the car. `sound` keeps those that had."""
    chain = []
    while number is not None and number not in sound:
        if missing(drive.frames[number], packets[car, number], by):
            return False
        chain.append(number)
        number = drive.frames[number].reference
    sound.update(chain)
    return True


def _check_pictures(drive: Drive, car: int, packets: dict[tuple[int, int], dict[int, float]],
                    verdict: Verdict) -> None:
    outputs, fresh, newest = drive.outputs[car], shown(drive, car), -1
    decoded: set[int] = set()
    sound: set[int] = set()
    for output in outputs:
        # A picture that went out as we killed its car may lack its end, and is excused nothing else.
        cut_short = any(one.killed and one.car == car and abs(one.at - output.finished) <= TIMER_TOLERANCE
                        for one in drive.absences)
        if output.number == VIEW_LOST or output.number is None and cut_short:
            decoded.clear()
            continue
        if output.number is None or output.number >= len(drive.frames):
            verdict.fail("frames.never_captured", output.at, f"car {car} put out a picture that is not ours")
            continue
        frame, case = drive.frames[output.number], f"car {car}, frame {output.number}"
        age = (output.at - frame.captured) * 1000
        if output.digest != frame.digest and not cut_short:
            verdict.fail("frames.altered", output.at, case)
        if frame.number <= newest:
            verdict.fail("frames.out_of_order_or_twice", output.at, f"{case}, after frame {newest}")
        newest = max(newest, frame.number)
        if missing(frame, packets[car, frame.number], output.at):
            verdict.fail("frames.not_whole", output.at, f"{case}: a packet had not reached the car")
        # The built-in encoder's frames are decoded in the car, which may use one that came too late to show.
        if frame.reference is not None and (
                not _chain_arrived(drive, frame.reference, car, output.at, packets, sound)
                if drive.convoy.kind == ENCODED else frame.reference not in decoded):
            verdict.fail("frames.reference_missing", output.at, case)
        if frame.reference is None:
            decoded.clear()
        decoded.add(frame.number)
        if output.at <= frame.deadline:
            verdict.keep_worst("frames.age_ms_max", age)
        else:
            verdict.fail("frames.stale", output.at, f"{case}, {age:.2f} ms old"
                         + (f", of which {frame.lag * 1000:.0f} in the camera" if frame.lag else "")
                         + stall_note(drive.stalls, frame.captured, output.finished))
    withheld = [frame.lag for frame in drive.frames if not frame.count]
    verdict.figures["frames.lagging_withheld"] += sum(lag > 0 for lag in withheld)
    verdict.figures["frames.far_behind_withheld"] += sum(lag > 2 for lag in withheld)
    verdict.figures["frames.due"] += len(drive.frames)
    verdict.figures["frames.shown"] += len(fresh)


def _check_blanking(drive: Drive, car: int, closed: float, verdict: Verdict) -> None:
    fresh = shown(drive, car)
    changes = [(o.at, o.number != VIEW_LOST) for o in drive.outputs[car]
               if o.number == VIEW_LOST or o.number in fresh]
    for (at, is_frame), (following, next_is_frame) in zip(changes, changes[1:] + [(closed, True)]):
        # We stopped the car ourselves: a paused one blanks as it resumes, and a killed one has no display.
        stopped = drive.absent(car, at, at + _BLANK_AFTER)
        resumed = [inf if one.killed else one.until + TIMER_TOLERANCE for one in stopped]
        due = max([at + _BLANK_AFTER, *resumed])
        if is_frame and following > due:
            verdict.fail("frames.not_blanked", at, f"car {car} kept a frame for {following - at:.4f} s"
                         + stall_note(drive.stalls, at + _BLANK_AFTER, following))
        if is_frame and not next_is_frame and not stopped:
            verdict.figures["frames.blankings"] += 1
            verdict.keep_worst("frames.blank_ms_max", (following - at) * 1000)


def check(record: Record, verdict: Verdict) -> None:
    for drive in record.drives:
        packets = arrivals(drive, drive.heard + drive.delivered)
        for car in drive.outputs:
            _check_pictures(drive, car, packets, verdict)
            _check_blanking(drive, car, record.plan.cars_stop, verdict)
