"""Checks sidelink's promises from outside. Exits 0 if all held, 1 if not, and 2 if there is no verdict."""

import argparse
import shutil
import sys
from pathlib import Path

from . import cars, judge, machine, record, relays, roles
from .machine import BrokenRecord, Clock, pick_cpu
from .scenes.catalogue import SCENES
from .verdict import Verdict


def _numbers(text: str) -> list[int]:
    return [int(part) for part in text.split(",")]


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m outside", description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    commands = {name: subparsers.add_parser(name, help=text) for name, text in {
        "run": "run every role on this machine, and judge", "prepare": "make the fleet and the plan",
        "relays": "run some of the relays", "cars": "run some of the convoys",
        "judge": "judge the records below a folder",
        **{name: scene.about for name, scene in SCENES.items()}}.items()}
    for name, command in commands.items():
        command.add_argument("folder", type=lambda text: Path(text).resolve())
        if name != "judge":
            command.add_argument("--sidelink", default="sidelink", help="the program; by default, from PATH")
        if name in ("run", "prepare", *SCENES):
            command.add_argument("--seed", type=int, default=1)
            command.add_argument("--long", action="store_true", help="the long form")
        if name in ("run", "prepare"):
            command.add_argument("--rounds", type=int, help="this many rounds of 88 s instead")
            command.add_argument("--thin", action="store_true", help="streams of 0.5 Mbps, and single faults")
        if name in ("relays", "cars"):
            command.add_argument("--only", type=_numbers, required=True, help="sites or convoys, such as 0,1")
            command.add_argument("--start", type=float, required=True, help="Unix time, the same for all")
            command.add_argument("--out", type=lambda text: Path(text).resolve(), required=True)
    commands["run"].add_argument("--packaged", action="store_true",
                                 help="give the product its packages' priorities, and no real-time one")
    commands["prepare"].add_argument("--addresses", required=True, help="six or more IPv4:PORT, with commas")
    commands["pictures"].add_argument("--clip", type=Path, help="paint the cars into this video")
    return parser.parse_args()


def _program(options: argparse.Namespace) -> str:
    program = shutil.which(options.sidelink)
    if program is None:
        raise RuntimeError(f"{options.sidelink} is not a program; name it with --sidelink")
    return str(Path(program).resolve())


def _act(options: argparse.Namespace) -> None:
    program = _program(options)
    if options.command != "prepare" and (obstacle := roles.obstacle()):
        raise RuntimeError(obstacle)
    if options.command in ("relays", "cars"):
        clock = Clock(options.start)
        if clock.now() > -roles.LEAD_TIME:
            raise RuntimeError(f"--start must be at least {roles.LEAD_TIME} s ahead")
        clock.sleep_until(-roles.LEAD_TIME)
        role = relays.run if options.command == "relays" else cars.run
        cpus = {number: pick_cpu(place) for place, number in enumerate(options.only)}
        role(program, options.folder, cpus, clock, options.out)
        return
    size = dict(roles.LONG if options.long else roles.SHORT)
    size["rounds"] = options.rounds or size["rounds"]
    if options.thin:
        size.update(thin=True, epilogue=0)
    if options.command == "run":
        machine.as_packaged = options.packaged
        roles.run_here(program, options.folder, options.seed, size)
    else:
        roles.prepare(program, options.folder, options.seed, size, options.addresses.split(","))


def _verdict(options: argparse.Namespace) -> Verdict | None:
    if scene := SCENES.get(options.command):
        if obstacle := scene.obstacle():
            raise RuntimeError(obstacle)
        clip = {"clip": options.clip} if options.command == "pictures" else {}
        return scene.judge(scene.run(_program(options), options.folder, options.seed, options.long, **clip))
    if options.command != "judge":
        _act(options)
    return judge.judge(record.load(options.folder)) if options.command in ("run", "judge") else None


def main() -> int:
    try:
        verdict = _verdict(_arguments())
    except (OSError, RuntimeError, BrokenRecord) as error:
        print(f"No verdict: {error}", file=sys.stderr)
        return 2
    if verdict is None:
        return 0
    print(judge.describe(verdict))
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
