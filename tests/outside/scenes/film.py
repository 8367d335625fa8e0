"""What the camera of the pictures scene films, and how a picture on a screen is held against it.

The film has three kinds of reel: a road into which road users are painted, the first road's first picture
frozen, and a covered lens. Every picture bears its number, in a label beside the horizon, and on the near
road a fine grating, which only full resolution keeps.
"""

import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import IO, NamedTuple

from ..plan import FPS

WIDTH, HEIGHT = 1280, 720
PICTURE_BYTES = WIDTH * HEIGHT * 3 // 2
HORIZON_X, HORIZON_Y = 640, 410
REEL = 128
ROAD, FROZEN, COVERED = range(3)
RAW = ["-f", "rawvideo", "-pix_fmt", "yuv420p"]

_LABEL_BITS, _LABEL_X, _LABEL_Y = 6, HORIZON_X - 24, HORIZON_Y - 10
_DARK, _LIGHT = 40, 210
_SURROUNDINGS = 3
_CAR, _MOTORCYCLE, _PEDESTRIAN = (1.8, 1.5), (0.8, 1.5), (0.5, 1.7)
# Each has its size and distance in metres, its column, and by how many rows the horizon is misjudged there.
_ROAD_USERS = ((_CAR, 200, 580, 0), (_MOTORCYCLE, 200, 680, 0), (_CAR, 180, 540, -60), (_CAR, 200, 715, 60),
               (_MOTORCYCLE, 160, 470, 60), (_MOTORCYCLE, 200, 790, -60), (_PEDESTRIAN, 80, 350, -60),
               (_PEDESTRIAN, 70, 910, 60), (_CAR, 120, 190, 30), (_MOTORCYCLE, 50, 1070, 60),
               (_PEDESTRIAN, 12, 20, 0), (_CAR, 150, 1240, -30), (_CAR, 25, 240, 60),
               (_MOTORCYCLE, 8, 950, -30), (_PEDESTRIAN, 35, 1180, 60), (_CAR, 60, 100, -60))
_CAR_STAYS, _CAR_RETURNS = 20, 32
_STRIP_HEIGHT = 96
_BLOCKS = [(x, y) for y in range(_STRIP_HEIGHT + 12, HEIGHT - 20, 32) for x in range(36, WIDTH - 40, 48)]
_GRATING_X, _GRATING_Y, _GRATING_SIDE = 608, 656, 16
_FIRST_SEED = 123457  # ffmpeg's own
# Foliage that drifts past above a plain road, and a sensor's noise. Each seed gives other foliage.
_DRAWN = (f"color=gray:s=96x54:r={FPS},format=yuv420p,noise=c0s=80:c0f=u:all_seed={{seed}},scale=512x288,"
          f"noise=c0s=60:c0f=u:all_seed={{seed}},scale={WIDTH}x{HEIGHT},"
          "scroll=h=0.0023,lutyuv=u=112:v=118,drawbox=y=0:h=200:c=0xa8c0d8:t=fill,"
          f"drawbox=y={HORIZON_Y + 14}:h=400:c=0x505050@0.85:t=fill,noise=c0s=5:c0f=t")


class Box(NamedTuple):
    x: int
    y: int
    width: int
    height: int

    def grown(self, by: int) -> "Box":
        return Box(self.x - by, self.y - by, self.width + 2 * by, self.height + 2 * by)

    def holds(self, other: "Box") -> bool:
        return (self.x <= other.x and other.x + other.width <= self.x + self.width
                and self.y <= other.y and other.y + other.height <= self.y + self.height)


class FarCar(NamedTuple):
    """`levels` is its contrast, which may be negative. One that is `gone` was there a moment ago."""

    box: Box
    levels: int
    gone: bool


@dataclass
class Truth:
    """One picture as the camera sent it: its units of H.264, its blocks' levels and its cars' contrasts.

    Each block has its own level, and that of the wider block around it.
    """

    units: list[bytes]
    label: int | None
    blocks: list[tuple[float, float]]
    contrasts: dict[FarCar, float]


@dataclass
class Look:
    """What one picture on a screen shows. The last three fields say how it differs from the camera's.

    `band` is what lies between its marks, or all of it. `kept` has each road user's levels and the share of
    them that it kept. `ghosts` has the same share for those that are gone.
    """

    label: int | None
    band: Box
    warned: bool
    reduced: bool
    says_reduced: bool
    blocks_wrong: float = 0
    kept: list[tuple[int, float]] = field(default_factory=list)
    ghosts: list[float] = field(default_factory=list)
    dimmed: bool = False


def _sum(picture: bytes | bytearray, box: Box) -> int:
    return sum(sum(picture[start:start + box.width])
               for start in range(box.y * WIDTH + box.x, (box.y + box.height) * WIDTH, WIDTH))


def level_of(picture: bytes, box: Box) -> float:
    return _sum(picture, box) / (box.width * box.height)


def surroundings(picture: bytes | bytearray, box: Box) -> float:
    wide = box.grown(_SURROUNDINGS)
    return (_sum(picture, wide) - _sum(picture, box)) / (wide.width * wide.height - box.width * box.height)


def fill(picture: bytearray, box: Box, level: float) -> None:
    for start in range(box.y * WIDTH + box.x, (box.y + box.height) * WIDTH, WIDTH):
        picture[start:start + box.width] = bytes([max(0, min(255, round(level)))]) * box.width


def _far_cars(number: int) -> Iterator[FarCar]:
    """Each appears, moves along the horizon, and is gone for a while. Every fourth is fainter."""
    for car, ((wide, high), distance, x, misjudged) in enumerate(_ROAD_USERS):
        turn, age = divmod((number + 5 * car) % REEL, _CAR_RETURNS)
        scale = 1000 / distance
        box = Box(x + min(age, _CAR_STAYS - 1) // 2, round(HORIZON_Y + misjudged + (1.3 - high) * scale),
                  round(wide * scale), round(high * scale))
        if age < _CAR_STAYS + 4:
            yield FarCar(box, (20 if (turn + car) % 4 == 3 else 40) * (-1) ** car, age >= _CAR_STAYS)


def _label_box(bit: int) -> Box:
    return Box(_LABEL_X + 8 * bit, _LABEL_Y, 8, 8)


def _paint_label(picture: bytearray, number: int) -> None:
    """In Gray's code one block changes from each picture to the next, so the label costs few bytes."""
    number %= 1 << _LABEL_BITS
    for bit in range(_LABEL_BITS):
        fill(picture, _label_box(bit), _LIGHT if (number ^ number >> 1) >> bit & 1 else _DARK)


def read_label(picture: bytes) -> int | None:
    levels = [level_of(picture, _label_box(bit).grown(-2)) for bit in range(_LABEL_BITS)]
    if any(min(abs(level - _DARK), abs(level - _LIGHT)) > 30 for level in levels):
        return None
    return sum((level > 128) << bit for bit, level in enumerate(levels))


def _painted(background: bytes, number: int) -> bytearray:
    picture = bytearray(background)
    for car in (car for car in _far_cars(number) if not car.gone):
        around = surroundings(picture, car.box)
        fits = 16 <= around + car.levels <= 235
        fill(picture, car.box, around + (car.levels if fits else -car.levels))
    _paint_label(picture, number)
    for bar in range(0, _GRATING_SIDE, 2):
        fill(picture, Box(_GRATING_X + bar, _GRATING_Y, 2, _GRATING_SIDE), _LIGHT if bar % 4 else _DARK)
    return picture


def pictures(source: IO[bytes]) -> Iterator[bytes]:
    while len(picture := source.read(PICTURE_BYTES)) == PICTURE_BYTES:
        yield picture


def _reel(kind: int, take: int, clip: Path | None) -> Iterator[bytes | bytearray]:
    """Each take of the drawn road is new, since one that came again would be a loop."""
    if kind == COVERED:
        for number in range(REEL):
            picture = bytearray(b"\x10" * (WIDTH * HEIGHT) + b"\x80" * (WIDTH * HEIGHT // 2))
            _paint_label(picture, number)
            yield picture
    elif kind == FROZEN:
        yield from [next(_reel(ROAD, 0, clip))] * REEL
    else:
        source = (["-stream_loop", "-1", "-i", str(clip), "-vf", f"scale={WIDTH}x{HEIGHT}"] if clip
                  else ["-f", "lavfi", "-i", _DRAWN.format(seed=_FIRST_SEED + take)])
        road = subprocess.run(["ffmpeg", "-v", "error", *source, "-frames:v", str(REEL), *RAW, "-"],
                              stdout=subprocess.PIPE, check=True).stdout
        for number in range(REEL):
            yield _painted(road[number * PICTURE_BYTES:(number + 1) * PICTURE_BYTES], number)


def truth_of(picture: bytes, number: int, units: list[bytes], kind: int = ROAD) -> Truth:
    cars = _far_cars(number) if kind == ROAD else ()
    blocks = [Box(x, y, 8, 8) for x, y in _BLOCKS]
    return Truth(units, read_label(picture),
                 [(level_of(picture, block), level_of(picture, block.grown(8))) for block in blocks],
                 {car: level_of(picture, car.box) - surroundings(picture, car.box) for car in cars})


def decoded(path: Path, *options: str) -> Iterator[bytes]:
    command = ["ffmpeg", "-v", "error", "-i", str(path), "-fps_mode", "passthrough", *options, *RAW, "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as decoder:
        assert decoder.stdout
        yield from pictures(decoder.stdout)


def shoot(path: Path, reels: list[int], clip: Path | None) -> list[Truth]:
    """The reels, one after another, each beginning with its only key frame."""
    command = ["ffmpeg", "-v", "error", *RAW, "-s", f"{WIDTH}x{HEIGHT}", "-r", str(FPS), "-i", "-", "-c:v",
               "libx264", "-preset", "ultrafast", "-qp", "20", "-x264-params",
               f"keyint={REEL}:scenecut=0:aud=1:repeat-headers=1", "-f", "h264", str(path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as encoder:
        assert encoder.stdin
        for take, kind in enumerate(reels):
            encoder.stdin.writelines(_reel(kind, take, clip))
    frames = [re.split(b"\0?\0\0\1", frame)[1:] for frame in path.read_bytes().split(b"\0\0\0\1\x09")[1:]]
    return [truth_of(picture, number, frames[number], reels[number // REEL])
            for number, picture in enumerate(decoded(path))]


def _chroma(picture: bytes, x: int, y: int) -> tuple[int, int]:
    at = WIDTH * HEIGHT + y // 2 * (WIDTH // 2) + x // 2
    return picture[at], picture[at + WIDTH * HEIGHT // 4]


def is_blank(picture: bytes) -> bool:
    """It is all of one red, but for some words."""
    red = sum(abs(picture[y * WIDTH + x] - 91) < 28 and _chroma(picture, x, y)[1] > 140 for x, y in _BLOCKS)
    return red > 0.85 * len(_BLOCKS)


def _is_slate(picture: bytes, x: int, y: int) -> bool:
    blue, red = _chroma(picture, x, y)
    return abs(picture[y * WIDTH + x] - 42) + abs(blue - 134) + abs(red - 123) < 20


def is_dimmed(picture: bytes) -> bool:
    """A view that comes and goes is shown at half its brightness, which the grating's mean level shows."""
    level = level_of(picture, Box(_GRATING_X, _GRATING_Y, _GRATING_SIDE, _GRATING_SIDE))
    return abs(level - (_DARK + _LIGHT) / 4 - 8) < 15


def dimmed(picture: bytes) -> bytes:
    """Exactly as a car dims it, unless it has."""
    if is_dimmed(picture):
        return picture
    luma = bytes(min(level // 2 + 8, 119) for level in range(256))
    chroma = bytes(level // 4 + level // 8 + 80 for level in range(256))
    return picture[:WIDTH * HEIGHT].translate(luma) + picture[WIDTH * HEIGHT:].translate(chroma)


def undimmed(picture: bytes) -> bytes:
    """With its brightness doubled again if it was halved, so that it is judged as any other."""
    if not is_dimmed(picture):
        return picture
    doubled = bytes(min(max(2 * level - 16, 0), 255) for level in range(256))
    return picture[:WIDTH * HEIGHT].translate(doubled) + picture[WIDTH * HEIGHT:]


def look_at(shown: bytes) -> Look:
    picture = undimmed(shown)
    marks = [y for y in range(_STRIP_HEIGHT, HEIGHT, 2) if _chroma(picture, 8, y)[1] < 85]
    band = Box(0, marks[0] + 2, WIDTH, marks[-1] - marks[0] - 2) if marks else Box(0, 0, WIDTH, HEIGHT)
    strip = [_chroma(picture, x, 4) for x in range(12, WIDTH, 48)]
    warned = all(blue < 100 and red > 140 for blue, red in strip)
    dark, light = (level_of(picture, Box(_GRATING_X + bar, _GRATING_Y + 4, 2, 8)) for bar in (4, 6))
    # The bars survive one halving, but their edges do not.
    at = (_GRATING_Y + 8) * WIDTH + _GRATING_X + 6
    edge = picture[at] - picture[at - 1]
    return Look(read_label(picture), band, warned, min(light - dark, edge) < 0.6 * (_LIGHT - _DARK),
                all(_is_slate(shown, WIDTH - x, 42 if warned else 4) for x in (8, 200)),
                dimmed=is_dimmed(shown))


def compare(look: Look, picture: bytes, truth: Truth) -> None:
    """Fills in how all of the picture differs from the camera's. Outside the band, blocks are wider."""
    blocks = [Box(x, y, 8, 8) for x, y in _BLOCKS]
    errors = [level_of(picture, block) - level if look.band.holds(block)
              else level_of(picture, block.grown(8)) - wide
              for block, (level, wide) in zip(blocks, truth.blocks)]
    look.blocks_wrong = sum(abs(error) > 20 for error in errors) / len(errors)
    for car, contrast in truth.contrasts.items():
        seen = level_of(picture, car.box) - surroundings(picture, car.box)
        if car.gone:
            look.ghosts.append(abs(seen - contrast) / 40)
        else:
            look.kept.append((abs(car.levels), seen / contrast))


def identify(look: Look, picture: bytes, truths: list[Truth], newest: int) -> int:
    """Compares the picture with the newest that has its label, and gives that number.

    The road after a frozen reel begins with that reel's label, so there the pixels decide between the two.
    """
    def blocks_wrong(number: int) -> float:
        trial = replace(look, kept=[], ghosts=[])
        compare(trial, picture, truths[number])
        return trial.blocks_wrong

    shared = newest > 0 and newest % REEL == 0 and truths[newest - 1].label == truths[newest].label
    number = min(newest, newest - 1, key=blocks_wrong) if shared else newest
    compare(look, picture, truths[number])
    return number
