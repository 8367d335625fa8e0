"""Pairs of cars drive through stories, and one of each watches the car ahead.

Places are complex numbers, in metres north and east, so a direction's phase is its compass heading.
"""

import cmath
import json
import math
import random
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from ..verdict import Verdict
from .town import founded

_FIXES_PER_S, _LENGTH = 5, 45
_LATITUDE, _LONGITUDE, _METRES_PER_DEGREE = 36.85, -76.29, 111_195
_SCATTER = 0.3
_FACING_OUR_WAY, _TURNED_ROUND = 45, 135
# A turn is shown for 8 s. Any change needs a few fixes and an offer to be known.
_TURN_SHOWN, _NEWS = 8, 2


class Move(NamedTuple):
    """A speed below 0 is in reverse. It turns by `degrees` to the right in all."""

    seconds: float
    speed: float
    degrees: float = 0


class Story(NamedTuple):
    """The other car starts at `place`, facing `heading`. It may have a compass, or its source may hang."""

    ours: list[Move]
    theirs: list[Move]
    place: complex = 30
    heading: float = 0
    compass: bool = False
    hangs_at: float = math.inf


_ON, _STOP = Move(15, 10), Move(_LENGTH, 0)
_CREEP, _BACK_AWAY = [Move(4, 0), Move(30, 2), _STOP], [Move(4, 0), Move(30, -2), _STOP]
_THREE_POINTS = [_ON, Move(2, 0), Move(4, 1, -70), Move(1, 0), Move(4, -1, -70), Move(1, 0), Move(5, 1, -40),
                 _STOP]
STORIES = {
    "follows": Story([Move(_LENGTH, 10)], [Move(_LENGTH, 10)]),
    "turns off": Story([Move(_LENGTH, 10)], [_ON, Move(2, 6, 90), Move(_LENGTH, 10)], 60),
    "turns round": Story([_ON, _STOP], [_ON, Move(5, 3, -180), _STOP], 60),
    "we turn round": Story([_ON, Move(5, 3, -180), _STOP], [_ON, _STOP]),
    "turns in three points": Story([_ON, _STOP], _THREE_POINTS, 40),
    "turns in three points, with a compass": Story([_ON, _STOP], _THREE_POINTS, 40, compass=True),
    "backs into a drive": Story([_ON, _STOP], [_ON, Move(2, 0), Move(8, -1, 90), _STOP]),
    "is overtaken": Story([_ON, Move(1, 15, -13), Move(1, 15, 13), Move(_LENGTH, 15)], [Move(_LENGTH, 10)]),
    "comes toward us": Story([Move(_LENGTH, 5)], [Move(_LENGTH, 5)], 250 - 3j, 180),
    "backs away": Story(_CREEP, _BACK_AWAY, 15, 180),
    "backs away, with a compass": Story(_CREEP, _BACK_AWAY, 15, 180, compass=True),
    "meets us and backs away": Story([Move(10, 3), Move(6, 0), Move(_LENGTH, 2)],
                                     [Move(10, 3), Move(4, 0), Move(_LENGTH, -2)], 70, 180),
    "hangs and turns round": Story([_ON, _STOP], [_ON, Move(5, 3, -180), _STOP], 60, hangs_at=13),
}


class Pose(NamedTuple):
    place: complex
    facing: complex
    speed: float


@dataclass
class Ahead:
    """For each story, at each fix: where our car and theirs were, and whether ours called theirs ahead."""

    seen: dict[str, list[tuple[Pose, Pose, bool]]]
    bad_exits: list[str]


def _poses(moves: list[Move], place: complex, heading: float) -> list[Pose]:
    """Speeds change by no more than 5 m/s in a second."""
    poses = [Pose(place, cmath.rect(1, math.radians(heading)), moves[0].speed)]
    for move in moves:
        for _ in range(steps := round(move.seconds * _FIXES_PER_S)):
            place, facing, speed = poses[-1]
            speed += max(-5, min(5, (move.speed - speed) * _FIXES_PER_S)) / _FIXES_PER_S
            facing *= cmath.rect(1, math.radians(move.degrees / steps))
            poses.append(Pose(place + facing * speed / _FIXES_PER_S, facing, speed))
    return poses


def _fix(pose: Pose, compass: bool, draw: random.Random) -> dict[str, float]:
    """Without a compass the heading is the course, and there is none at a standstill."""
    place = pose.place + complex(draw.gauss(0, _SCATTER), draw.gauss(0, _SCATTER))
    fix = {"latitude": _LATITUDE + place.real / _METRES_PER_DEGREE, "speed": abs(pose.speed), "accuracy": 0.5,
           "longitude": _LONGITUDE + place.imag / _METRES_PER_DEGREE / math.cos(math.radians(_LATITUDE))}
    if compass or pose.speed:
        course = pose.facing if compass else pose.facing * pose.speed
        fix["heading"] = (math.degrees(cmath.phase(course)) + draw.gauss(0, 0.5)) % 360
    return fix


def run(program: str, folder: Path, seed: int, long: bool) -> Ahead:
    """It has one form."""
    draw, pairs = random.Random(seed), [[2 * n + 1, 2 * n + 2] for n in range(len(STORIES))]
    drives = {name: (_poses(story.ours, 0, 0), _poses(story.theirs, story.place, story.heading))
              for name, story in STORIES.items()}
    scene, fixes = Ahead({name: [] for name in STORIES}, []), dict[int, dict[str, float]]()
    with founded(program, folder, 3, pairs) as town, town.in_real_time():
        for us, them in pairs:
            town.set_up_car(us, 0, '[[outputs]]\nname = "ahead"\nwatch = "ahead"\n')
            town.set_up_car(them, 0, '[video]\nsource = "road"\nwidth = 320\nheight = 180\nfps = 10\n'
                                     "bitrate_mbps = 0.3\nautostart = true\n")
        town.start_cars(list(town.cars))
        start = town.clock.now()
        for step in range(_LENGTH * _FIXES_PER_S):
            town.clock.sleep_until(start + step / _FIXES_PER_S)
            for (us, them), (name, story) in zip(pairs, STORIES.items()):
                ours, theirs = (poses[step] for poses in drives[name])
                if step < story.hangs_at * _FIXES_PER_S:
                    fixes[them] = _fix(theirs, story.compass, draw)
                town.cars[them].ask("PUT", "/v1/position", fixes[them])
                status = json.loads(town.cars[us].ask("PUT", "/v1/position", _fix(ours, False, draw)))
                scene.seen[name].append((ours, theirs, status["ahead"].get("car") == them))
    scene.bad_exits = town.bad_exits()
    return scene


def judge(scene: Ahead) -> Verdict:
    verdict = Verdict()
    for name, seen in scene.seen.items():
        true, not_round, wrong = -math.inf, -math.inf, []
        for step, (ours, theirs, called) in enumerate(seen):
            at, angle = step / _FIXES_PER_S, abs(math.degrees(cmath.phase(theirs.facing / ours.facing)))
            in_front = ((theirs.place - ours.place) / ours.facing).real > 0
            true = at if in_front and angle <= _FACING_OUR_WAY else true
            not_round = at if angle < _TURNED_ROUND and (in_front or angle > _FACING_OUR_WAY) else not_round
            verdict.figures[f"ahead.shown_s: {name}"] += called / _FIXES_PER_S
            if called and (at > true + _TURN_SHOWN + _NEWS or at > not_round + _NEWS):
                wrong.append(at)
        if wrong:
            verdict.fail("frames.wrong_car", wrong[0], f"{name}: for {len(wrong) / _FIXES_PER_S:.1f} s")
    verdict.demand("ahead.shown_s: follows")
    for case in scene.bad_exits:
        verdict.fail("process.bad_exit", 0, case)
    return verdict
