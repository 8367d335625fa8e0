"""An uncompressed camera repeats one picture for a while, and then recovers."""

import os
from dataclasses import dataclass
from pathlib import Path

from .. import machine, video
from ..plan import FPS
from ..record import LIFE
from ..verdict import Verdict
from .town import Status, founded

_SENDER, _VIEWER = _CONVOY = [1, 2]
_FAILED_AFTER = 0.200
_LIVE, _FROZEN, _NEWS = 4, 3, 1


@dataclass
class Frozen:
    """`shown` and `blanks` are the times at which the screen got a picture, or word that the view is lost."""

    start: float
    shown: list[float]
    blanks: list[float]
    statuses: list[Status]
    bad_exits: list[str]


def run(program: str, folder: Path, seed: int, long: bool) -> Frozen:
    """It has one form, and nothing is drawn at random."""
    with founded(program, folder, 3, [_CONVOY]) as town:
        library = machine.compile_preload(Path(__file__).with_name("freezing_camera.cpp"), folder)
        town.set_up_car(_SENDER, 0, '[video]\nsource = "/dev/zero"\nautostart = true\ncapture_delay_ms = 0\n')
        town.set_up_car(_VIEWER, 0, f'[[outputs]]\nname = "ahead"\nwatch = {_SENDER}\n'
                        f'rtp = "{town.add_display(_VIEWER)}"\ncodec = "vp8"\n')
        start = town.clock.now() + _LIVE
        times = " ".join(str(round((town.clock.start + at) * 1000)) for at in (start, start + _FROZEN))
        town.cars[_SENDER].prefix = ["env", f"LD_PRELOAD={library}", f"FROZEN={times}"]
        display = video.Vp8Display(_VIEWER, town.displays[_VIEWER], town.clock, machine.Log(Path(os.devnull)))
        with town.in_real_time():
            town.start_cars(_CONVOY)
            statuses = []
            while town.clock.now() < start + _FROZEN + 2 * _NEWS:
                statuses += town.poll_until(town.clock.now() + 0.1)
                display.read()
    shown = [at for at, _, frame in display.frames if video.is_shown(frame)]
    return Frozen(start, shown, display.blanks, statuses, town.bad_exits())


def judge(scene: Frozen) -> Verdict:
    verdict, failed, mended = Verdict(), scene.start + _FAILED_AFTER + 1 / FPS, scene.start + _FROZEN
    verdict.figures["pictures.shown_before_the_freeze"] = sum(at < scene.start for at in scene.shown)
    verdict.figures["pictures.blanks_while_frozen"] = sum(failed < at < mended for at in scene.blanks)
    verdict.demand("pictures.shown_before_the_freeze", "pictures.blanks_while_frozen")
    for at in (at for at in scene.shown if failed + LIFE < at < mended):
        verdict.fail("pictures.frozen_camera_shown", at, f"{at - scene.start:.3f} s after it froze")
    for status in (one for one in scene.statuses if failed + _NEWS < one.at < mended):
        if "froze" not in status.trouble + status.reason:
            verdict.fail("pictures.cause_not_named", status.at, str(status))
    if not any(at > mended for at in scene.shown):
        verdict.fail("pictures.did_not_resume", mended, f"car {_VIEWER}")
    for case in scene.bad_exits:
        verdict.fail("process.bad_exit", 0, case)
    return verdict
