#!/usr/bin/env python3
# SPDX-License-Identifier: GPL-2.0-only
"""Runs real sidelink cars and relays that share one 802.11p channel in ns-3, and prints the frames missed.

Each stream is a convoy whose first car sends a clip to the others. A frame that a sender never sent counts as
missed. It needs root, and about a core for each stream and two more.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

from hosts import Host

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder  # noqa: E402

FPS = 30
PERIOD_MS = 1000 / FPS
SITES = 3
RELAY_HTTP, CAR_HTTP = 9700, 9741
WIDTH, HEIGHT, PICTURES_MAX = 1280, 720, 240
CAMERA = '[video]\nsource = "/dev/full"\nautostart = true\ndirect_sensor = true\n'
START_GAP_S, WARM_UP_S = 0.5, 4

Process = subprocess.Popen[bytes]
Bridge = subprocess.Popen[str]


@dataclass
class Car:
    number: int
    host: Host
    radio: int
    modem: int
    place: tuple[float, float]
    process: Process | None = None

    def counters(self) -> Counter[str]:
        """Its counters, and as "ms" the time at which they were read."""
        text = self.host.ask(CAR_HTTP, "/metrics")
        rows = re.findall(r"^sidelink_car_(\w+)_total (\S+)$", text, re.M)
        counts = Counter({name: int(float(value)) for name, value in rows})
        counts["ms"] = time.monotonic_ns() // 1_000_000
        return counts


Convoy = list[Car]


def build_convoy(stack: ExitStack, index: int, options: argparse.Namespace, dice: random.Random) -> Convoy:
    """Convoys stand side by side in eight lanes, or spread along a road whose two lanes go opposite ways."""
    if options.road_spacing:
        front, lane = (index // 2 + dice.random()) * options.road_spacing, index % 2 * 6.0
        gap = 15 if index % 2 else -15
    else:
        front, lane, gap = index // 8 * 45 + dice.uniform(0, 10), index % 8 * 3.5, 10
    convoy = []
    for seat in range(options.receivers + 1):
        number = index * (options.receivers + 1) + seat + 1
        host = Host(stack)
        radio = host.interface("radio0", f"fe80::{number:x}/64")
        modem = host.interface("modem0", f"10.54.{1 + index}.{1 + seat}/16")
        convoy.append(Car(number, host, radio, modem, (front + seat * gap, lane)))
    return convoy


def start_air(stack: ExitStack, options: argparse.Namespace, seed: int, relays: int,
              cars: list[Car]) -> Bridge:
    devices = [relays, *(device for car in cars for device in (car.radio, car.modem))]
    process = stack.enter_context(
        subprocess.Popen([options.air], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                         pass_fds=devices))
    rows = [f"{car.radio} {car.modem} {car.place[0]} {car.place[1]}\n" for car in cars]
    tell(process, f"{seed} {options.fade_percent / 100} {relays} {len(cars)}\n{''.join(rows)}")
    return process


def tell(air: Bridge, text: str) -> str:
    assert air.stdin and air.stdout
    air.stdin.write(text)
    air.stdin.flush()
    return air.stdout.readline() or sys.exit("the ns-3 bridge has failed")


def start_member(host: Host, program: Path, folder: Path, role: str, number: int, settings: str,
                 environment: Sequence[str] = ()) -> Process:
    name = f"{role}-{number}"
    config = folder / f"{name}.toml"
    config.write_text(f'city = "city.toml"\nidentity = "{name}.key"\ndata = "data/{name}"\n{settings}')
    return host.start(["env", *environment, program, role, "--config", config], folder / f"{name}.log")


def develop(clip: Path, film: Path) -> None:
    subprocess.run(["ffmpeg", "-v", "error", "-y", "-i", clip, "-frames:v", str(PICTURES_MAX), "-vf",
                    f"scale={WIDTH}:{HEIGHT}", "-pix_fmt", "nv12", "-f", "rawvideo", film], check=True)


def start_convoy(convoy: Convoy, folder: Path, phase_ms: float, options: argparse.Namespace) -> None:
    """The sender's camera is a mock V4L2 device, which is loaded into its process."""
    links = "\n".join([f"site = {convoy[0].number % SITES}", "[cellular]", 'interface = "modem0"', "[direct]",
                       'interface = "radio0"', *options.direct, ""])
    for car in convoy:
        video, camera = f'[[outputs]]\nname = "dash"\nraw = "dash-{car.number}.y4m"\n', []
        if car is convoy[0]:
            video = f'{CAMERA}capture_delay_ms = {options.camera_ms}\n'
            camera = [f"LD_PRELOAD={options.camera}", f"FILM={WIDTH} {HEIGHT} 0.5 {options.film}",
                      f"FILM_PHASE_NS={phase_ms * 1e6:.0f}", f"FILM_DELAY_NS={options.camera_ms * 1e6:.0f}"]
        car.process = start_member(car.host, options.program, folder, "car", car.number, links + video,
                                   camera)
        if car is not convoy[0]:
            car.host.start([options.display, folder / f"dash-{car.number}.y4m", "86400"],
                           folder / f"display-{car.number}.log")


def drive(convoys: list[Convoy], air: Bridge, seconds: float) -> None:
    """Lets the time pass, and tells each car twice a second how busy its radio has found the channel."""
    def read() -> tuple[float, list[int]]:
        return time.monotonic(), [int(ms) for ms in tell(air, "b").split()]

    now, busy = read()
    end = now + seconds
    while now < end:
        time.sleep(0.5)
        then, before, (now, busy) = now, busy, read()
        for car in (car for convoy in convoys for car in convoy):
            share = min((busy[car.number - 1] - before[car.number - 1]) / (now - then) / 1000, 1)
            car.host.ask(CAR_HTTP, "/v1/channel", "PUT", json.dumps({"busy": share}).encode())


def measure(convoys: list[Convoy], air: Bridge, seconds: float) -> float:
    """Prints a row for each stream, and returns the share of frames missed."""
    def sample() -> tuple[Any, dict[int, Counter[str]]]:
        counters = {car.number: car.counters() for convoy in convoys for car in convoy}
        return json.loads(tell(air, "?")), counters

    air_before, before = sample()
    drive(convoys, air, seconds)
    air_after, after = sample()

    def per_second(car: Car, name: str) -> float:
        grown = after[car.number] - before[car.number]
        return 1000 * grown[name] / grown["ms"]

    def packets(source: Car, sink: Car) -> int:
        row, column = source.number - 1, sink.number - 1
        return int(air_after["carried"][row][column] - air_before["carried"][row][column])

    missed = []
    for sender, *receivers in convoys:
        missed.append(max(0.0, 1 - mean(per_second(car, "frames_shown") for car in receivers) / FPS))
        lost = 1 - mean(packets(sender, car) for car in receivers) / max(1, packets(sender, sender))
        feedback = mean(packets(car, car) for car in receivers) / seconds
        rescued = mean(per_second(car, "frames_rescued") for car in receivers) / FPS
        print(f"  car {sender.number:3}: {per_second(sender, 'stream_bytes') * 8e-6:.2f} Mbps,"
              f" {per_second(sender, 'frames_sent'):4.1f} frames a second, {lost:5.1%} of packets lost,"
              f" {feedback:4.1f} packets a second from each receiver,"
              f" {rescued:5.1%} rescued, {missed[-1]:6.1%} missed")
    print(f"  ns-3 ran late by {air_after['late_ms_p99']:.2f} ms at the 99th percentile,"
          f" and {air_after['late_ms_max']:.1f} ms at most", flush=True)
    if air_after["late_ms_p99"] > 1:
        print("  That is over 1 ms, so cars heard packets later than they should have.")
    return mean(missed)


def run_once(options: argparse.Namespace, seed: int, folder: Path) -> float:
    dice = random.Random(seed)
    phases = options.phases or [dice.uniform(0, PERIOD_MS) for _ in range(options.streams)]
    print(f"seed {seed}, with cameras at {', '.join(f'{phase:.1f}' for phase in phases)} ms", flush=True)
    with ExitStack() as stack:
        city = Host(stack)
        convoys = [build_convoy(stack, index, options, dice) for index in range(options.streams)]
        cars = [car for convoy in convoys for car in convoy]
        air = start_air(stack, options, seed, city.interface("cell0", "10.54.0.1/16"), cars)
        addresses = ",".join(f"10.54.0.1:{7400 + site}" for site in range(SITES))
        subprocess.run([options.program, "init", folder, "--cars", str(len(cars)), "--addresses", addresses],
                       check=True, stdout=subprocess.DEVNULL)
        for site in range(SITES):
            http = f'http = "127.0.0.1:{RELAY_HTTP + site}"\n'
            start_member(city, options.program, folder, "relay", site, http)
        for convoy, phase in zip(convoys, phases):
            start_convoy(convoy, folder, phase, options)
        for site in range(SITES):
            city.ask(RELAY_HTTP + site, "/ready")
        for car in cars:
            car.host.ask(CAR_HTTP, "/ready")
        time.sleep(1)
        for sender, *receivers in convoys:
            time.sleep(START_GAP_S)
            for car in receivers:
                car.host.ask(CAR_HTTP, f"/v1/watching/{sender.number}", "PUT")
        drive(convoys, air, WARM_UP_S)
        missed = measure(convoys, air, options.seconds)
    return missed


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    build = Path(__file__).resolve().parents[2] / "build"
    add("--program", type=Path, default=build / "release/sidelink", help="the sidelink to run")
    add("--air", type=Path, default=build / "ns3/air", help="the bridge to ns-3")
    add("--camera", type=Path, default=build / "release/film_camera.so", help="the mock camera")
    add("--display", type=Path, default=build / "release/example_display", help="each receiver's screen")
    add("--clip", type=Path, required=True, help="a video file, which the cameras see")
    add("--camera-ms", type=float, default=8, help="from the sensor until a picture is in memory")
    add("--fade-percent", type=float, default=2, help="of each link's time, in fades of a millisecond")
    add("--streams", type=int, default=3, help="convoys on the channel")
    add("--receivers", type=int, default=3, choices=(1, 2, 3), help="in each convoy")
    add("--road-spacing", type=float, metavar="METRES", help="between convoys that go one way")
    add("--phases", type=float, nargs="+", metavar="MS", help="of each camera; otherwise drawn")
    add("--seed", type=int, default=1, help="of the first run's phases, places and fading")
    add("--runs", type=int, default=1, help="each with the next seed")
    add("--seconds", type=float, default=15, help="measured in each run")
    add("--direct", action="append", default=[], metavar="LINE", help="for the cars' [direct] table")
    add("--out", type=Path, help="a new folder that keeps the configs and logs")
    options = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("network namespaces need root")
    if not (1 <= options.streams <= 40 and options.runs >= 1 and options.seconds >= 1 and options.seed >= 0):
        parser.error("give 1 to 40 streams, a run of a second or more, and a seed that is not negative")
    phases = options.phases or [0] * options.streams
    if len(phases) != options.streams or not all(0 <= ms < PERIOD_MS for ms in phases):
        parser.error(f"give each stream a phase from 0 to {PERIOD_MS:.1f} ms")
    if not (0 <= options.camera_ms <= 40 and 0 <= options.fade_percent <= 100):
        parser.error("give a camera of 0 to 40 ms, and fades of 0 to 100%")
    for file in options.program, options.air, options.camera, options.display, options.clip:
        if not file.is_file():
            parser.error(f"there is no {file}")
    options.program, options.air = options.program.resolve(), options.air.resolve()
    options.camera, options.display = options.camera.resolve(), options.display.resolve()
    return options


def main() -> None:
    options = parse_options()
    # Cars have computers of their own, so everything that is started here gets a real-time priority.
    try:
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(1))
    except PermissionError:
        print("A real-time priority is not allowed here, so other work on this machine will cost frames.")
    with run_folder() as scratch:
        options.film = Path(scratch) / "film"
        develop(options.clip, options.film)
        seeds = range(options.seed, options.seed + options.runs)
        missed = [run_once(options, seed, (options.out or Path(scratch)) / f"seed-{seed}") for seed in seeds]
    print(f"{100 * mean(missed):.2f}% of frames missed")


if __name__ == "__main__":
    main()
