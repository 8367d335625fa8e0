"""Promise 1's second half: a picture never misleads."""

from ..plan import FPS
from ..record import LIFE
from ..verdict import Verdict
from . import spending
from .film import COVERED, FROZEN, HORIZON_Y, REEL, ROAD, WIDTH, Box
from .pictures import CONVOY, RAW_VIEWER, SENDER, Pictures, Shown

_BLANK_AFTER = 0.200
_SIGHTINGS_KEPT = 0.995
_FAR_ROAD = Box(0, HORIZON_Y - 62, WIDTH, 130)
_MARKING_LASTS = 1.5
_DIMMING_LASTS = 1.0 + _BLANK_AFTER
_WRONG_BLOCKS_SHARE_MAX = 0.02
# A camera's failure must show after this long, and its recovery too.
_NOTICED_AFTER = 1.0


def _check_times(scene: Pictures, car: int, verdict: Verdict) -> None:
    """All pictures of a frozen camera bear one label, so their order cannot be seen."""
    newest, screen = -1, scene.screens[car]
    for shown, following in zip(screen, screen[1:]):
        if shown.look and following.since - shown.at > _BLANK_AFTER:
            verdict.fail("frames.not_blanked", shown.at, f"car {car}, for {following.since - shown.at:.3f} s")
        if shown.look and not following.look:
            verdict.keep_worst("frames.blank_ms_max", (following.since - shown.at) * 1000)
        if shown.number is None:
            continue
        age = shown.since - scene.start - shown.number / FPS
        verdict.keep_worst("frames.age_ms_max", age * 1000)
        if age > LIFE:
            verdict.fail("frames.stale", shown.at, f"car {car}, frame {shown.number}, {age:.4f} s old")
        if shown.number <= newest and scene.reels[(shown.number - 1) // REEL] != FROZEN:
            verdict.fail("frames.out_of_order_or_twice", shown.at, f"car {car}, frame {shown.number}")
        newest = max(newest, shown.number)


def _check_picture(scene: Pictures, car: int, shown: Shown, verdict: Verdict) -> None:
    if shown.look is None:
        return
    if shown.number is None:
        verdict.fail("frames.never_captured", shown.at, f"car {car} showed no label")
        return
    look, case = shown.look, f"car {car}, frame {shown.number}"
    reel, settled = scene.reels[shown.number // REEL], shown.number % REEL > _NOTICED_AFTER * FPS
    verdict.figures[f"pictures.shown_by_car_{car}"] += 1
    verdict.figures["pictures.reduced"] += look.reduced
    verdict.figures["pictures.warned"] += look.warned
    if look.reduced and reel != COVERED and not (look.says_reduced and look.band.y > 0):
        verdict.fail("pictures.reduced_unmarked", shown.at, case)
    if not look.band.holds(_FAR_ROAD):
        verdict.fail("pictures.band_misplaced", shown.at, f"{case}: {look.band}")
    if look.blocks_wrong > _WRONG_BLOCKS_SHARE_MAX:
        verdict.fail("pictures.not_the_cameras", shown.at, f"{case}: {look.blocks_wrong:.0%} of its blocks")
    if reel == COVERED and shown.number % REEL > _BLANK_AFTER * FPS:
        verdict.fail("pictures.empty_picture_shown", shown.at, case)
    replayed = scene.replays and reel == ROAD and shown.number >= REEL
    if settled and look.warned != (reel == FROZEN or replayed):
        verdict.fail("pictures.false_warning" if look.warned else "pictures.frozen_without_warning", shown.at,
                     case)


def _check_marking(scene: Pictures, car: int, verdict: Verdict) -> None:
    since = None
    for shown in scene.screens[car]:
        if shown.look and shown.look.says_reduced:
            since = since or shown.at
        elif shown.look and since:
            if shown.at - since < _MARKING_LASTS:
                verdict.fail("pictures.marking_flickers", shown.at, f"car {car}")
            since = None


def _check_dimming(scene: Pictures, car: int, verdict: Verdict) -> None:
    lost_at = float("-inf")
    for shown in scene.screens[car]:
        if shown.look is None:
            lost_at = shown.at
        elif shown.look.dimmed and shown.at - lost_at > _DIMMING_LASTS:
            verdict.fail("pictures.dimmed_needlessly", shown.at, f"car {car}")


def _check_same_pixels(scene: Pictures, verdict: Verdict) -> None:
    """Two cars that lost different packets decode the same pixels, as a decoder that lost none would.

    Each car times the warning of a frozen camera for itself, so the pictures that may bear it are left out.
    """
    first = {shown.number: shown.digest for shown in scene.screens[RAW_VIEWER]}
    for number, digest in scene.second_digests:
        lately = (number, max(number - int(_NOTICED_AFTER * FPS), 0))
        if number in first and all(scene.reels[each // REEL] == ROAD for each in lately):
            verdict.figures["pictures.compared"] += 1
            verdict.figures["pictures.compared_dimmed"] += None in (digest.bright, first[number].bright)
            if not digest.agrees_with(first[number]):
                verdict.fail("frames.altered", scene.start + number / FPS, f"two cars differ in {number}")


def _check_far_cars(scene: Pictures, car: int, verdict: Verdict) -> None:
    """Reduced frames are judged alone too, so that the many full ones cannot hide them."""
    looks = [shown.look for shown in scene.screens[car] if shown.look]
    for sort, some in (("all", looks), ("reduced", [look for look in looks if look.reduced])):
        for levels in (40, 20):
            kept = [share >= 0.5 for look in some for own, share in look.kept if own == levels]
            share = sum(kept) / max(len(kept), 1)
            verdict.keep_least(f"pictures.cars_of_{levels}_kept_in_{sort}", share)
            verdict.keep_least(f"pictures.cars_of_{levels}_sighted_in_{sort}", len(kept))
            if levels == 40 and kept and share < _SIGHTINGS_KEPT:
                verdict.fail("pictures.far_car_erased", 0, f"car {car} kept {share:.2%} in {sort} frames")
    ghosts = [share > 0.5 for look in looks for share in look.ghosts]
    verdict.figures["pictures.ghosts"] += sum(ghosts)
    if sum(ghosts) > (1 - _SIGHTINGS_KEPT) * len(ghosts):
        verdict.fail("pictures.far_car_lingers", 0, f"car {car}, in {sum(ghosts)} of {len(ghosts)} sightings")


def _check_failed_camera(scene: Pictures, verdict: Verdict) -> None:
    """Both ends must say what is wrong, and video must resume by itself."""
    for number, reel in enumerate(scene.reels):
        start, stop = (scene.start + n * REEL / FPS for n in (number, number + 1))
        for status in (one for one in scene.statuses if start + _NOTICED_AFTER < one.at < stop - 0.1):
            words = status.trouble if status.car == SENDER else status.reason
            if reel != ROAD and not any(word in words for word in (("frozen", "froze") if reel == FROZEN
                                                                   else ("empty", "no road"))):
                verdict.fail("pictures.cause_not_named", status.at, f"car {status.car} said {words!r}")
        for car, screen in scene.screens.items():
            if reel == ROAD and scene.reels[number - 1] != ROAD and not any(
                    shown.number and start < shown.at < start + 2 * _NOTICED_AFTER for shown in screen):
                verdict.fail("pictures.did_not_resume", start, f"car {car}")


def judge(scene: Pictures) -> Verdict:
    verdict = Verdict()
    for car, screen in scene.screens.items():
        _check_times(scene, car, verdict)
        _check_far_cars(scene, car, verdict)
        _check_marking(scene, car, verdict)
        _check_dimming(scene, car, verdict)
        for shown in screen:
            _check_picture(scene, car, shown, verdict)
    _check_same_pixels(scene, verdict)
    _check_failed_camera(scene, verdict)
    spending.check_cap(scene.traffic, CONVOY, verdict)
    verdict.figures["pictures.filmed"] = len(scene.reels) * REEL
    verdict.demand("pictures.cars_of_40_sighted_in_reduced", "pictures.warned", "pictures.compared",
                   "budget.worst_window_share")
    for case in scene.bad_exits:
        verdict.fail("process.bad_exit", 0, case)
    return verdict
