"""Prepares a run, and runs all of its roles on one machine."""

import json
import os
import shutil
import subprocess
import time
from functools import partial
from pathlib import Path

from . import cars, dates, machine, relays
from .plan import Plan

LEAD_TIME = 4
SHORT = {"rounds": 1, "convoys": 4, "epilogue": 0}
LONG = {"rounds": 3, "convoys": 10, "epilogue": 30}
_SITES = 6


def obstacle() -> str | None:
    """Why this machine cannot hold a run, if it cannot."""
    if os.geteuid() != 0:
        return "network namespaces and packet capture need root"
    if not Path("/dev/net/tun").exists():
        return "there is no /dev/net/tun"
    if subprocess.run(["unshare", "--net", "--time", "true"], capture_output=True).returncode != 0:
        return "network and time namespaces cannot be made here"
    absent = [tool for tool in ("ip", "nft", "tcpdump", "ffmpeg") if not shutil.which(tool)]
    return f"not installed: {', '.join(absent)}" if absent else None


def prepare(program: str, folder: Path, seed: int, size: dict[str, int], addresses: list[str]) -> Plan:
    if len(addresses) < _SITES:
        raise RuntimeError(f"the plan needs at least {_SITES} relays")
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / "plan.json").open("x") as file:
        json.dump({"seed": seed, **size, "addresses": addresses}, file)
    plan = Plan.load(folder)
    subprocess.run([program, "init", str(folder / "fleet"), "--addresses", ",".join(addresses), "--radio",
                    "radio0", "--cars", str(plan.convoys[-1].cars[-1])],
                   check=True, stdout=subprocess.DEVNULL)
    dates.compile_into(folder / "fleet")
    return plan


def run_here(program: str, folder: Path, seed: int, size: dict[str, int]) -> None:
    """The city gets a namespace too, so nothing can leave the machine or meet another run's ports."""
    plan = prepare(program, folder, seed, size, [f"10.202.0.{1 + n}:7400" for n in range(_SITES)])
    sites = {site: machine.pick_cpu(2 * site + 1) for site in plan.sites}
    convoys = {number: machine.pick_cpu(2 * number) for number in range(len(plan.convoys))}
    with machine.Namespace().entered():
        # A batch of datagrams must be taken apart before it is captured, as it is for a wire.
        machine.ip("link set lo gso_max_segs 1",
                   *(f"address add {host}/32 dev lo" for host, _ in plan.addresses))
        clock = machine.Clock(int(time.time()) + 1 + LEAD_TIME)
        machine.join([
            machine.fork(partial(relays.run, program, folder, sites, clock, folder)),
            machine.fork(partial(cars.run, program, folder, convoys, clock, folder))])
