"""Cameras that hold their frames back in the ways that docs/video.md says are hard to see.

Each sends true timestamps, and declares a capture delay of 3 ms. Whatever is shown late breaks promise 1.
"""

import random
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from .. import machine, video
from ..plan import CAPTURE_DELAY, FPS, VIDEO_BYTES_PER_S
from ..record import LIFE, read_log
from ..verdict import Verdict
from .links import HOST, UNHEARD_PORT
from .town import founded

_RTP_CLOCK, _SOURCE = 90_000, 7
_LATER_LAG_BEGINS = 10


@dataclass(frozen=True)
class Camera:
    """It lags by `lag` from the start, and by `creep` more each second. It may send RTCP sender reports.

    If it is `forwarded`, its lag begins later, and a server makes up reports from the frames that come. The
    lag also begins later if the car is told that its timestamps are `counted`.
    """

    lag: float
    creep: float
    reports: bool
    forwarded: bool = False
    counted: bool = False


CAMERAS = [Camera(lag, creep, reports) for reports in (True, False)
           for lag, creep in ((0, 0), (0.060, 0), (0.090, 0), (0.300, 0), (0, 0.0015), (0, 0.005))]
CAMERAS += [Camera(0.300, 0, reports=True, forwarded=True), Camera(2, 0, reports=False, counted=True),
            Camera(2, 0, reports=True, counted=True)]


@dataclass
class Lags:
    """The age of each frame that was shown."""

    ages: dict[Camera, list[float]]
    bad_exits: list[str]


def _datagrams(camera: Camera, frames: int, noise: bytes) -> Iterator[tuple[float, list[bytes]]]:
    """Frame n is captured at n / FPS. No datagrams stand for a report, which is made as it is sent."""
    sequence = 0
    for number in range(frames):
        lag = 0 if (camera.forwarded or camera.counted) and number < _LATER_LAG_BEGINS * FPS else camera.lag
        handed = number / FPS * (1 + camera.creep) + lag + CAPTURE_DELAY / 2
        payloads = [part for unit in video.labelled(number, noise) for part in video.rtp_payloads(unit)]
        headers = [struct.pack(">BBHII", 0x80, (index == len(payloads) - 1) << 7 | 96,
                               (sequence + index) % 65536, number * _RTP_CLOCK // FPS, _SOURCE)
                   for index in range(len(payloads))]
        sequence += len(payloads)
        yield handed, [header + payload for header, payload in zip(headers, payloads)]
        if camera.reports and number % FPS == 0:
            yield handed + 0.010, []


def run(program: str, folder: Path, seed: int, long: bool) -> Lags:
    convoys = [[2 * number + 1, 2 * number + 2] for number in range(len(CAMERAS))]
    noise = bytes(random.Random(seed).choices(range(96, 160), k=VIDEO_BYTES_PER_S // FPS // 4))
    schedule = sorted((at, video.CAMERA_PORT + 2 * number, datagrams) for number, camera in enumerate(CAMERAS)
                      for at, datagrams in _datagrams(camera, FPS * (240 if long else 60), noise))
    with founded(program, folder, 3, convoys) as town, town.in_real_time(), ExitStack() as sockets:
        displays, log = [], machine.Log(folder / "screens.jsonl")
        for number, (sender, viewer) in enumerate(convoys):
            town.set_up_car(sender, 0, f'[video]\nrtp = "{HOST}:{video.CAMERA_PORT + 2 * number}"\n'
                            "reencode = false\n"
                            f'rtcp = "{HOST}:{UNHEARD_PORT}"\n'
                            f"capture_delay_ms = {CAPTURE_DELAY * 1000:.0f}\n"
                            f"counted_timestamps = {str(CAMERAS[number].counted).lower()}\n"
                            "bitrate_mbps = 1\nautostart = true\n")
            town.set_up_car(viewer, 0, f'[[outputs]]\nname = "ahead"\nwatch = {sender}\n'
                            f'rtp = "{town.add_display(viewer)}"\ncodec = "h264"\n')
            displays.append(video.H264Display(number, town.displays[viewer], town.clock, log))
        town.start_cars(list(town.cars))
        out, start = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM)), town.clock.now() + 1
        for at, port, datagrams in schedule:
            town.clock.sleep_until(start + at)
            camera, now = CAMERAS[(port - video.CAMERA_PORT) // 2], town.clock.now() - start
            hidden = camera.lag if camera.forwarded and at > _LATER_LAG_BEGINS + camera.lag else 0
            for datagram in datagrams or [video.sender_report(now, now - hidden)]:
                out.sendto(datagram, (HOST, port))
            displays[(port - video.CAMERA_PORT) // 2].read()
        log.close()
    ages: dict[Camera, list[float]] = {camera: [] for camera in CAMERAS}
    for number, at, _, frame, _ in read_log(folder / "screens.jsonl")["output"]:
        if frame != video.VIEW_LOST:
            ages[CAMERAS[number]].append(at - start - frame / FPS)
    return Lags(ages, town.bad_exits())


def judge(scene: Lags) -> Verdict:
    verdict = Verdict()
    for camera, ages in scene.ages.items():
        if stale := [age for age in ages if age > LIFE]:
            verdict.fail("frames.stale", 0, f"{camera}: {len(stale)} of {len(ages)} frames that were shown, "
                         f"up to {max(stale) * 1000:.0f} ms old")
        if not camera.forwarded:
            verdict.keep_worst("frames.age_ms_max", max(ages, default=0) * 1000)
        if camera.reports and not camera.lag and not camera.creep:
            verdict.keep_least("frames.shown_of_a_prompt_camera", len(ages))
    verdict.demand("frames.shown_of_a_prompt_camera")
    for case in scene.bad_exits:
        verdict.fail("process.bad_exit", 0, case)
    return verdict
