"""Streams a film through the built-in encoder and collision bursts, and looks at what three screens get."""

import os
import random
import select
import socket
import struct
import subprocess
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from fcntl import F_SETPIPE_SZ, fcntl
from multiprocessing import get_context
from pathlib import Path

from .. import machine, video
from ..machine import Clock
from ..plan import FPS
from . import film
from .film import COVERED, FROZEN, REEL, ROAD, Look, Truth
from .links import HOST, Traffic
from .town import Status, founded

SENDER, RAW_VIEWER, RTP_VIEWER, SECOND_RAW_VIEWER = CONVOY = [1, 2, 3, 4]
_CAPTURE_DELAY_MS = 2
_BURST_LOSSES = (0.1, 0.3, 0.5, 0.7, 0.9)
_QUIET_LOSS = 0.002


@dataclass(frozen=True)
class Digest:
    """Each car dims for itself, so a picture that is not dimmed has the checksum of its dimmed form too."""

    dimmed: int = 0
    bright: int | None = None

    @staticmethod
    def of(picture: bytes) -> "Digest":
        bright = None if film.is_dimmed(picture) else _checksum(picture)
        return Digest(_checksum(film.dimmed(picture)), bright)

    def agrees_with(self, other: "Digest") -> bool:
        return self.dimmed == other.dimmed and (None in (self.bright, other.bright) or self == other)


@dataclass
class Shown:
    """A picture that left its car between `since` and `at`. A blank one has no `look`."""

    since: float
    at: float
    number: int | None
    look: Look | None
    digest: Digest = Digest()


@dataclass
class Pictures:
    """Picture n was captured n / FPS after `start`, from the reel `reels[n // REEL]`.

    `second_digests` has the number and the digest of each picture of the second raw viewer's.
    With `replays`, every road is the same stretch of a clip.
    """

    start: float
    reels: list[int]
    traffic: Traffic
    screens: dict[int, list[Shown]]
    second_digests: list[tuple[int, Digest]]
    statuses: list[Status]
    bad_exits: list[str]
    replays: bool


def _checksum(picture: bytes) -> int:
    """Each car times the marking of reduced pictures for itself, so wherever that may stand is left out."""
    width, area, crc = film.WIDTH, film.WIDTH * film.HEIGHT, 0
    for y in range(80, film.HEIGHT):
        crc = zlib.crc32(picture[y * width + 20:(y + 1) * width - 20], crc)
        for plane in (area, area * 5 // 4) if y % 16 in range(2, 14, 2) else ():
            crc = zlib.crc32(picture[plane + y * width // 4:plane + (y + 2) * width // 4], crc)
    return crc


class _Showing:
    """The camera, and the reading of screens against it. It is handed to other processes."""

    def __init__(self, truths: list[Truth], clock: Clock, start: float, folder: Path) -> None:
        self._truths = truths
        self._clock, self._start, self._folder = clock, start, folder
        self.stop = start + len(self._truths) / FPS

    def run_camera(self) -> None:
        machine.prioritise(machine.PROBE_PRIORITY)
        sequence = 0
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            for number, truth in enumerate(self._truths):
                payloads = [payload for unit in truth.units for payload in video.rtp_payloads(unit)]
                self._clock.sleep_until(self._start + number / FPS)
                if number % FPS == 0:
                    now = self._clock.now() - self._start + 1e-4
                    out.sendto(video.sender_report(now, now), (HOST, video.CAMERA_PORT))
                for index, payload in enumerate(payloads):
                    sequence = (sequence + 1) % 65536
                    header = struct.pack(">BBHII", 0x80, (index == len(payloads) - 1) << 7 | 96, sequence,
                                         number * 90_000 // FPS, 7)
                    out.sendto(header + payload, (HOST, video.CAMERA_PORT))

    def _read_pipe(self, path: Path) -> Iterator[tuple[bytes, float, float]]:
        """A picture entered the pipe after we last found that empty, whatever stalls we met."""
        machine.prioritise(machine.PRODUCT_PRIORITY)
        since = self._clock.now()
        while self._clock.now() < self.stop + 0.5:
            with path.open("rb", buffering=0) as pipe:
                fcntl(pipe, F_SETPIPE_SZ, 1 << 20)
                pipe.readline()
                while (now := self._clock.now()) < self.stop + 0.5:
                    if not select.select([pipe], [], [], 0.001)[0]:
                        since = now
                        continue
                    at, picture = self._clock.now(), bytearray(len(b"FRAME\n") + film.PICTURE_BYTES)
                    rest = memoryview(picture)
                    while rest and (size := pipe.readinto(rest)):
                        rest = rest[size:]
                    if rest:  # The car has ended the stream, since that picture's deadline has passed.
                        break
                    yield bytes(picture[-film.PICTURE_BYTES:]), since, at

    def watch_pipe(self, path: Path) -> list[Shown]:
        samples: dict[str, bytes] = {}
        shown = [self._see(picture, since, at, samples) for picture, since, at in self._read_pipe(path)]
        self._save(samples, "raw")
        return shown

    def digest_pipe(self, path: Path) -> list[tuple[int, Digest]]:
        """It is numbered once it has been read, since a stalled reader gets a newer one than it saw come."""
        return [(number, Digest.of(picture)) for picture, _, _ in self._read_pipe(path)
                if not film.is_blank(picture)
                and (number := self._number_of(film.read_label(picture), self._clock.now())) is not None]

    def watch_rtp(self, source: socket.socket) -> list[Shown]:
        machine.prioritise(machine.HARNESS_PRIORITY)
        display = video.Vp8Display(RTP_VIEWER, source, self._clock, machine.Log(Path(os.devnull)))
        while self._clock.now() < self.stop + 0.5:
            time.sleep(0.02)
            display.read()
        machine.stop_prioritising()
        path, samples = self._folder / "rtp.ivf", dict[str, bytes]()
        path.write_bytes(video.ivf([frame for *_, frame in display.frames]))
        times = [at for at, _, frame in display.frames if video.is_shown(frame)]
        shown = [self._see(picture, at, at, samples)
                 for at, picture in zip(times, film.decoded(path), strict=True)]
        self._save(samples, "rtp")
        return sorted(shown + [Shown(at, at, None, None) for at in display.blanks], key=lambda one: one.at)

    def _number_of(self, label: int | None, at: float) -> int | None:
        """A picture is the camera's newest with its label."""
        newest = min(int((at - self._start) * FPS), len(self._truths) - 1)
        return next((n for n in range(newest, -1, -1) if self._truths[n].label == label), None)

    def _see(self, picture: bytes, since: float, at: float, samples: dict[str, bytes]) -> Shown:
        """One picture of each sort is kept for a person to see."""
        if film.is_blank(picture):
            samples["blank-%02d" % (at // 10)] = picture
            return Shown(since, at, None, None)
        look = film.look_at(picture)
        number = self._number_of(look.label, at)
        if number is not None:
            number = film.identify(look, film.undimmed(picture), self._truths, number)
        sort = ("unknown" if number is None else "warned" if look.warned
                else "car-lost" if any(levels == 40 and kept < 0.5 for levels, kept in look.kept)
                else "reduced" if look.reduced else "full")
        samples[sort] = picture
        return Shown(since, at, number, look, Digest.of(picture))

    def _save(self, samples: dict[str, bytes], screen: str) -> None:
        machine.stop_prioritising()
        for sort, picture in samples.items():
            subprocess.run(["ffmpeg", "-v", "error", *film.RAW, "-s", f"{film.WIDTH}x{film.HEIGHT}", "-i",
                            "-", str(self._folder / f"{screen}-{sort}.png")], input=picture, check=True)


def _burst_loss(reels: list[int], at: float, listener: int) -> float:
    """Each road before the frozen reel has a burst in its last 2.5 s. The heaviest spare the raw viewer."""
    reel, within = divmod(at * FPS, REEL)
    if not 0 <= reel < reels.index(FROZEN) or within < REEL - 2.5 * FPS:
        return _QUIET_LOSS
    loss = _BURST_LOSSES[int(reel) % len(_BURST_LOSSES)]
    return _QUIET_LOSS if loss > 0.6 and listener == RAW_VIEWER and reel % 2 else loss


def run(program: str, folder: Path, seed: int, long: bool, clip: Path | None = None) -> Pictures:
    reels, draw = [ROAD] * (20 if long else 5) + [FROZEN, ROAD, COVERED, ROAD], random.Random(seed)
    folder.mkdir(parents=True, exist_ok=True)
    truths, pipe = film.shoot(folder / "camera.h264", reels, clip), folder / "screen.y4m"
    second_pipe = folder / "second-screen.y4m"
    with founded(program, folder, 3, [CONVOY]) as town:
        town.set_up_car(SENDER, 0, f'[video]\nrtp = "{HOST}:{video.CAMERA_PORT}"\nreencode = true\n'
                        f"capture_delay_ms = {_CAPTURE_DELAY_MS}\nautostart = true\n"
                        f"horizon = [{film.HORIZON_X / film.WIDTH}, {film.HORIZON_Y / film.HEIGHT}]\n")
        output = f'[[outputs]]\nname = "ahead"\nwatch = {SENDER}\n'
        town.set_up_car(RAW_VIEWER, 0, output + f'raw = "{pipe}"\n')
        town.set_up_car(SECOND_RAW_VIEWER, 0, output + f'raw = "{second_pipe}"\n')
        town.set_up_car(RTP_VIEWER, 0, output + f'rtp = "{town.add_display(RTP_VIEWER)}"\ncodec = "vp8"\n')
        town.start_cars(CONVOY)
        start = town.clock.now() + 2
        showing = _Showing(truths, town.clock, start, folder)
        town.links.radio_loses = lambda _, listener: draw.random() < _burst_loss(
            reels, town.clock.now() - start, listener)
        with ProcessPoolExecutor(4, get_context("fork")) as pool, town.in_real_time():
            camera = pool.submit(showing.run_camera)
            raw = pool.submit(showing.watch_pipe, pipe)
            rtp = pool.submit(showing.watch_rtp, town.displays[RTP_VIEWER])
            second = pool.submit(showing.digest_pipe, second_pipe)
            statuses = town.poll_until(showing.stop)
            camera.result()
            screens = {RAW_VIEWER: raw.result(), RTP_VIEWER: rtp.result()}
    return Pictures(start, reels, town.links.traffic, screens, second.result(), statuses, town.bad_exits(),
                    replays=clip is not None)
