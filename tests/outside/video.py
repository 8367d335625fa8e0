"""The two ends of the video: a camera that sends H.264 over RTP, and displays that take RTP back.

A frame to be passed through is one grey macroblock, behind an SEI unit of noise that starts with the frame's
number. A frame for the car's own encoder is a small picture of noise, in uncompressed macroblocks, with
the low eight bits of its number painted in the middle.
"""

import hashlib
import math
import random
import re
import socket
import struct
import subprocess
from abc import ABC, abstractmethod
from collections import deque

from .machine import Clock, Log, read_stamped
from .plan import CAPTURE_DELAY, CHAINED, ENCODED, FPS, Convoy

CAMERA_PORT, DISPLAY_PORT = 5004, 6004
VIEW_LOST = -1
PICTURE_SIZE = (224, 128)
LABELS = 256
HORIZON = (0.5, 0.56)
_LABEL_COLUMN, _LABEL_ROW = 6, 4
_DARK, _LIGHT = 40, 210
_DIMMED_DARK, _DIMMED_LIGHT = 28, 113
_DIMMED_FOR = 1.05  # after the view was last lost, against flashes
_SIZES = 25
_PARAMETER_SETS = [bytes.fromhex("6742c01fda79"), bytes.fromhex("68ce3c80")]
_FRAGMENT, _AGGREGATE, _FRAGMENT_BYTES = 28, 24, 1400
_SENDER_REPORT, _SECONDS_FROM_1900 = 200, 2_208_988_800
# The declared delay must be no less than the true one, and the send call takes a moment.
_SEND_ALLOWANCE = 0.0002
_CREEP = 0.1
_ANSWER = 204


def _digest(units: list[bytes]) -> str:
    return hashlib.sha256(b"\0\0\0\1".join(units)).hexdigest()[:24]


def _bytes(bits: str) -> bytes:
    bits = bits.replace(" ", "")
    bits += "0" * (-len(bits) % 8)
    return int(bits, 2).to_bytes(len(bits) // 8, "big")


def _key_slice_header(number: int) -> str:
    """Its id alternates, as those of consecutive key frames must differ."""
    return f"01100101 1 0001000 1 0000 {('1', '010')[number % 2]} 00 1 010"


def _slice(key: bool, number: int, since_key: int) -> bytes:
    """A macroblock that is predicted flat, or else is skipped."""
    return _bytes(f"{_key_slice_header(number)} 00100111 1" if key
                  else f"01000001 1 00110 1 {since_key % 16:04b} 000 1 010 010 1")


def _label_block(bits: int) -> bytes:
    """A grey macroblock, each of whose quarters shows a bit."""
    return b"".join(bytes([_LIGHT if bits >> (y // 8 * 2 + half) & 1 else _DARK]) * 8
                    for y in range(16) for half in range(2)) + b"\x80" * 128


def _read_label(patch: bytes, may_be_dimmed: bool) -> int | None:
    """`patch` is the 32 by 16 grey pixels of two such blocks."""
    corners = [(2 + bit % 4 // 2 * 8) * 32 + 2 + bit // 4 * 16 + bit % 2 * 8 for bit in range(8)]
    levels = [sum(sum(patch[at:at + 4]) for at in range(corner, corner + 4 * 32, 32)) / 16
              for corner in corners]
    for dark, light, slack in [(_DARK, _LIGHT, 40), (_DIMMED_DARK, _DIMMED_LIGHT, 20)][:1 + may_be_dimmed]:
        if all(min(abs(level - dark), abs(level - light)) <= slack for level in levels):
            return sum((2 * level > dark + light) << bit for bit, level in enumerate(levels))
    return None


def _picture(number: int, samples: bytes) -> list[bytes]:
    across, down = (side // 16 for side in PICTURE_SIZE)
    uncompressed = "000011010"
    macroblocks = [samples[384 * n:384 * (n + 1)] for n in range(across * down)]
    label = _LABEL_ROW * across + _LABEL_COLUMN
    macroblocks[label:label + 2] = _label_block(number), _label_block(number >> 4)
    blocks = _bytes(uncompressed).join(macroblocks)
    return [bytes.fromhex("6742c01f") + _bytes(f"1 1 011 010 0 {across:07b} {down:07b} 1 1 0 0 1"),
            _PARAMETER_SETS[1], _bytes(_key_slice_header(number) + uncompressed) + blocks + b"\x80"]


def rtp_payloads(unit: bytes) -> list[bytes]:
    if len(unit) <= _FRAGMENT_BYTES:
        return [unit]
    return [bytes([unit[0] & 0xE0 | _FRAGMENT,
                   (start == 1) << 7 | (start + _FRAGMENT_BYTES >= len(unit)) << 6 | unit[0] & 0x1F])
            + unit[start:start + _FRAGMENT_BYTES] for start in range(1, len(unit), _FRAGMENT_BYTES)]


def sender_report(wall: float, stamp: float) -> bytes:
    """Both are in seconds: the present by the camera's wall clock, and by that of its timestamps."""
    return struct.pack(">BBHIQIII", 0x80, _SENDER_REPORT, 6, 7, round((_SECONDS_FROM_1900 + wall) * 2**32),
                       round(stamp * 90_000) % 2**32, 0, 0)


def _sei(user_data: bytes) -> bytes:
    size = b"\xff" * (len(user_data) // 255) + bytes([len(user_data) % 255])
    return b"\x06\x05" + size + user_data + b"\x80"


def labelled(number: int, noise: bytes, since_key: int = 0) -> list[bytes]:
    """The units of a frame to be passed through."""
    key = since_key == 0
    return [*(_PARAMETER_SETS if key else []), _sei(b"<frame %d>" % number + noise),
            _slice(key, number, since_key)]


def is_shown(frame: bytes) -> bool:
    """A VP8 frame without `show_frame` is only for the player to decode, and gives no picture."""
    return bool(frame[0] & 0x10)


def ivf(frames: list[bytes]) -> bytes:
    """VP8 frames in the simplest file that ffmpeg reads."""
    return struct.pack("<4sHH4sHHIIQ", b"DKIF", 0, 32, b"VP80", 0, 0, FPS, 1, len(frames)) + b"".join(
        struct.pack("<IQ", len(frame), number) + frame for number, frame in enumerate(frames))


class Camera:
    """Logs each frame: number, capture time, planned lag, when it was handed over, key, bytes, digest."""

    def __init__(self, convoy: Convoy, draw: random.Random, out: socket.socket, clock: Clock,
                 log: Log, port: int = CAMERA_PORT) -> None:
        self._convoy, self._draw, self._out, self._clock, self._log = convoy, draw, out, clock, log
        self._port = port
        self._noise = draw.randbytes(200_000).translate(bytes(96 + n % 64 for n in range(256)))
        self._number = self._sequence = self._since_key = 0
        self._recent_sizes: deque[int] = deque(maxlen=20)
        self._report_due = -math.inf
        self.key_wanted = True

    def times(self) -> list[tuple[float, float]]:
        """When each picture is handed over, and its lag. Those behind a late one wait for it."""
        found, due = [], -1.0
        for at in (start + n / FPS for start, stop in self._convoy.filming
                   for n in range(int((stop - start) * FPS))):
            trouble = next((one for one in self._convoy.camera if one.covers(at)), None)
            if trouble is None:
                due = max(due, at)
            elif trouble.kind == "stall":
                continue
            elif trouble.kind == "creep":
                due = max(due, at + min(trouble.amount, _CREEP * (at - trouble.at)))
            else:
                due = max(due, trouble.until if trouble.kind == "backlog" else at + trouble.amount)
            found.append((due, due - at))
        return found

    def _size_factor(self) -> float:
        """Frames near each other differ by more than their pieces' headers, so a size names a frame."""
        step = self._draw.choice([step for step in range(_SIZES) if step not in self._recent_sizes])
        self._recent_sizes.append(step)
        return 0.9 + 0.2 * step / (_SIZES - 1)

    def _units(self, key: bool) -> list[bytes]:
        offset = self._draw.randrange(100_000)
        if self._convoy.kind == ENCODED:
            return _picture(self._number, self._noise[offset:])
        weight = (2 if key else 0.97) if self._convoy.kind == CHAINED else 1
        weight *= self._convoy.rate_share(self._clock.now())
        size = int(self._convoy.bytes_per_s / FPS * weight * self._size_factor())
        return labelled(self._number, self._noise[offset:offset + size], self._since_key)

    def film(self, lag: float) -> None:
        key = self.key_wanted or self._convoy.kind != CHAINED or self._since_key == FPS - 1
        self.key_wanted, self._since_key = False, 0 if key else self._since_key + 1
        units = self._units(key)
        payloads = [payload for unit in units for payload in rtp_payloads(unit)]
        if self._convoy.reports and (now := self._clock.now()) >= self._report_due:
            self._out.sendto(sender_report(now, now + 1), ("127.0.0.1", self._port))
            self._report_due = now + 1
        captured = self._clock.now() - lag - CAPTURE_DELAY + _SEND_ALLOWANCE
        handed = []
        for index, payload in enumerate(payloads):
            self._sequence = (self._sequence + 1) % 65536
            marker = (index == len(payloads) - 1) << 7
            stamp = round((captured + 1) * 90_000) % 2**32
            self._out.sendto(struct.pack(">BBHII", 0x80, marker | 96, self._sequence, stamp, 7) + payload,
                             ("127.0.0.1", self._port))
            handed.append(self._clock.now())
        self._log.add("captured", self._number, captured, lag, handed[0], key,
                      sum(4 + len(unit) for unit in units), _digest(units))
        self._number += 1


class Display(ABC):
    """Logs each picture, with the times at which its first and last packets left the car."""

    def __init__(self, car: int, source: socket.socket, clock: Clock, log: Log) -> None:
        self._car, self._source, self._clock, self._log = car, source, clock, log
        self._units: list[bytearray] = []
        self._began = self._latest = 0.0
        self._picture = b""
        self._question_due = -math.inf

    def read(self) -> None:
        for at, packet, car in read_stamped(self._source, self._clock):
            if packet[1] == _ANSWER:
                continue
            # As in a player, a new timestamp or source ends a picture whose last packet never came.
            if self._units and packet[4:12] != self._picture:
                self._finish(self._latest)
            if not self._units:
                self._began = at
            self._picture, self._latest = packet[4:12], at
            self._unpack(packet[12:])
            if packet[1] & 0x80:
                self._finish(at)
            # The car sends unverified video that it cannot draw on only to a player that asks the time.
            if at >= self._question_due:
                self._question_due = at + 0.2
                self._source.sendto(bytes.fromhex("80cc0006") + packet[8:12] + b"TIME" + bytes(16), car)

    def close(self) -> None:
        """Logs whatever had to wait until the run was over."""

    @abstractmethod
    def _unpack(self, payload: bytes) -> None:
        """Adds an RTP payload to the picture."""

    @abstractmethod
    def _finish(self, at: float) -> None:
        """Logs the picture, and empties it."""


class H264Display(Display):
    def _unpack(self, payload: bytes) -> None:
        kind = payload[0] & 0x1F
        if kind == _FRAGMENT:
            if payload[1] & 0x80 or not self._units:
                self._units.append(bytearray([payload[0] & 0xE0 | payload[1] & 0x1F]))
            self._units[-1] += payload[2:]
        elif kind == _AGGREGATE:
            rest = payload[1:]
            while rest:
                end = 2 + int.from_bytes(rest[:2], "big")
                self._units.append(bytearray(rest[2:end]))
                rest = rest[end:]
        else:
            self._units.append(bytearray(payload))

    def _finish(self, at: float) -> None:
        units, self._units = [bytes(unit) for unit in self._units], []
        label = re.search(rb"<frame (\d+)>", b"".join(units)[:1000])
        own_key_frame = [unit[0] & 0x1F for unit in units[:3]] == [7, 8, 5] and units[0] != _PARAMETER_SETS[0]
        number = int(label[1]) if label else VIEW_LOST if own_key_frame else None
        self._log.add("output", self._car, self._began, at, number, _digest(units))


class Vp8Display(Display):
    """Keeps the frames, and has ffmpeg decode them after the run to read their labels."""

    def __init__(self, car: int, source: socket.socket, clock: Clock, log: Log) -> None:
        super().__init__(car, source, clock, log)
        self.frames: list[tuple[float, float, bytes]] = []
        self.blanks: list[float] = []

    def close(self) -> None:
        crop = f"crop=32:16:{_LABEL_COLUMN * 16}:{_LABEL_ROW * 16},extractplanes=y"
        patches = subprocess.run(["ffmpeg", "-v", "error", "-i", "-", "-vf", crop, "-fps_mode", "passthrough",
                                  "-f", "rawvideo", "-"], input=ivf([frame for *_, frame in self.frames]),
                                 stdout=subprocess.PIPE).stdout
        for number, (began, finished, _) in enumerate(one for one in self.frames if is_shown(one[2])):
            patch = patches[512 * number:512 * (number + 1)]
            may_be_dimmed = any(0 < began - blank < _DIMMED_FOR for blank in self.blanks)
            label = _read_label(patch, may_be_dimmed) if patch else None
            self._log.add("labelled", self._car, began, finished, label)

    def _unpack(self, payload: bytes) -> None:
        """Skips the payload descriptor of RFC 7741."""
        extras = payload[1] if payload[0] & 0x80 else None
        size = 1 if extras is None else 2 + bool(extras & 0x40) + bool(extras & 0x30)
        if extras is not None and extras & 0x80:
            size += 1 + (payload[2] >> 7)
        self._units.append(bytearray(payload[size:]))

    def _finish(self, at: float) -> None:
        frame, self._units = b"".join(self._units), []
        if not frame[0] & 1 and frame[6:10] == struct.pack("<HH", 256, 144):
            self.blanks.append(self._began)
            self._log.add("output", self._car, self._began, at, VIEW_LOST, "")
        else:
            self.frames.append((self._began, at, frame))
