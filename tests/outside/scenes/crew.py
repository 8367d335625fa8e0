"""The main run's cameras and displays for a scene, and the rules for what those displays get."""

import heapq
import random
import socket
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from multiprocessing.process import BaseProcess
from typing import NamedTuple

from .. import machine, video
from ..plan import CAPTURE_DELAY, ENCODED, FPS, PARKED, Convoy
from ..record import LIFE, Span, read_log
from ..verdict import Verdict
from .links import HOST, UNHEARD_PORT
from .town import Town

BLANK_AFTER = 0.200
_KILLING = 0.005


class Stream(NamedTuple):
    """The first car sends. Its camera makes only key frames, which the car may encode again."""

    cars: list[int]
    mbps: float
    encoded: bool = False


class Screened(NamedTuple):
    """`number` is the frame's, or VIEW_LOST, or None for a picture that the camera never made."""

    at: float
    number: int | None


@dataclass
class Footage:
    """When each sender's frames were captured, and what each viewer's display got."""

    captured: dict[int, list[float]]
    screens: dict[int, list[Screened]]


def _camera_port(car: int) -> int:
    return video.CAMERA_PORT + 2 * car


def set_up(town: Town, stream: Stream, site: int, direct: str = "") -> None:
    sender, *viewers = stream.cars
    town.set_up_car(sender, site, f'[video]\nrtp = "{HOST}:{_camera_port(sender)}"\n'
                    f'rtcp = "{HOST}:{UNHEARD_PORT}"\nrequire_reports = false\n'
                    f"capture_delay_ms = {CAPTURE_DELAY * 1000:.0f}\nbitrate_mbps = {stream.mbps}\n"
                    f"autostart = true\nreencode = {str(stream.encoded).lower()}\n"
                    + ("width = %d\nheight = %d\nhorizon = [%s, %s]\n"
                       % (*video.PICTURE_SIZE, *video.HORIZON)) * stream.encoded, direct)
    for car in viewers:
        town.set_up_car(car, site, f'[[outputs]]\nname = "ahead"\nwatch = {sender}\n'
                        f'rtp = "{town.add_display(car)}"\n'
                        f'codec = "{"vp8" if stream.encoded else "h264"}"\n', direct)


def _work(town: Town, streams: list[Stream], filming: Span) -> None:
    machine.prioritise(machine.PROBE_PRIORITY)
    clock = town.clock
    logs = [machine.Log(town.fleet / f"stream-{stream.cars[0]}.jsonl") for stream in streams]
    with socket.socket(type=socket.SOCK_DGRAM) as out:
        cameras, displays = [], []
        for place, (stream, log) in enumerate(zip(streams, logs)):
            spans = [(filming[0] + place / FPS / len(streams), filming[1])]
            convoy = Convoy(ENCODED if stream.encoded else PARKED, stream.cars, spans, [], {}, [], [], [], [],
                            round(stream.mbps * 125_000))
            cameras.append(video.Camera(convoy, random.Random(place), out, clock, log,
                                        _camera_port(stream.cars[0])))
            displays.append([(video.Vp8Display if stream.encoded else video.H264Display)(
                car, town.displays[car], clock, log) for car in stream.cars[1:]])
        for at, place in heapq.merge(*([(at, place) for at, _ in camera.times()]
                                       for place, camera in enumerate(cameras))):
            clock.sleep_until(at)
            if clock.now() - at < 0.030:
                cameras[place].film(0)
            for display in displays[place]:
                display.read()
    machine.stop_prioritising()
    for own, log in zip(displays, logs):
        for display in own:
            display.close()
        log.close()


def film(town: Town, streams: list[Stream], filming: Span) -> BaseProcess:
    """In a process of its own, so that the links never wait for it."""
    return machine.fork(partial(_work, town, streams, filming))


def footage(town: Town, streams: list[Stream]) -> Footage:
    """An encoded picture is the camera's newest with its label."""
    found = Footage({}, {car: [] for stream in streams for car in stream.cars[1:]})
    for stream in streams:
        rows = read_log(town.fleet / f"stream-{stream.cars[0]}.jsonl")
        captured = found.captured[stream.cars[0]] = [row[1] for row in rows["captured"]]
        digests = defaultdict(str, {row[0]: row[-1] for row in rows["captured"]})
        for car, at, _, number, digest in rows["output"]:
            true = number == video.VIEW_LOST or digests[number] == digest
            found.screens[car].append(Screened(at, number if true else None))
        for car, at, _, label in rows["labelled"]:
            newest = bisect_right(captured, at) - 1
            number = None if label is None else newest - (newest - label) % video.LABELS
            found.screens[car].append(Screened(at, number))
    for screen in found.screens.values():
        screen.sort(key=lambda screened: screened.at)
    return found


def check_screen(captured: list[float], car: int, screen: list[Screened], paused: list[Span],
                 kills: list[float], verdict: Verdict) -> None:
    """Promise 1. A paused car blanks as it resumes. A killed one cannot blank, nor finish a picture."""
    newest = -1
    for (at, number), (following, _) in zip(screen, screen[1:]):
        if number == video.VIEW_LOST:
            continue
        due = at + BLANK_AFTER
        killed = any(at - _KILLING < kill < due for kill in kills)
        if not killed and following > max([due] + [stop for start, stop in paused if start < due]):
            verdict.fail("frames.not_blanked", at, f"car {car} kept a frame for {following - at:.4f} s")
        if number is None:
            if not any(abs(kill - at) < _KILLING for kill in kills):
                verdict.fail("frames.never_captured", at, f"car {car} put out a picture that is not ours")
            continue
        age = at - captured[number]
        verdict.figures["frames.shown"] += 1
        verdict.keep_worst("frames.age_ms_max", age * 1000)
        if age > LIFE:
            verdict.fail("frames.stale", at, f"car {car}, frame {number}, {age * 1000:.2f} ms old")
        if number <= newest:
            verdict.fail("frames.out_of_order_or_twice", at, f"car {car}, frame {number}, after {newest}")
        newest = max(newest, number)


def check_goes_on(captured: list[float], car: int, screen: list[Screened], excused: list[Span],
                  verdict: Verdict) -> None:
    """Outside the `excused` spans the radio loses little, so it cannot explain a lost view."""
    shown, missed = {number for _, number in screen}, 0
    for number, at in enumerate(captured[:-FPS]):
        missed = 0 if number in shown or any(start < at < stop for start, stop in excused) else missed + 1
        verdict.keep_worst("failover.frames_missed_in_a_row_max", missed)
        if missed == round(BLANK_AFTER * FPS):
            verdict.fail("failover.direct_video_interrupted", at, f"car {car}, up to frame {number}")
