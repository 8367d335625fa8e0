#!/usr/bin/env python3
"""Measures what a driver gets from real `sidelink car` processes, beside what `sim` gives on the same links.

Each car has cores of its own. Its camera is a mock V4L2 device that plays a real clip, its links are the
simulator's, its relays are real, and its raw output is timed from outside. Pictures are scored after the run.
With readout_ms in the scenario, the sender gives its pictures to the program's library row by row. With
shared_clock_ms, the cars' kernel seems to be synchronised that well. With --peers, GStreamer and SRT carry
generated frames over the same links at the same time, on two cores of their own.

It needs an idle machine, `make benchmarks`, ffmpeg, and the right to make a network namespace. With
--program it measures another build, such as an earlier release. A build that has no shared memory for its
displays is read through its pipe. The folder of a run that fails is kept, with its logs and records.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build/release"
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "bench")]

from isolated import namespace_prefix  # noqa: E402
from run_folder import run_folder  # noqa: E402

INTERVAL_NS = 33_333_333
SITES = 3
PICTURES_MAX = 240
PEERS = {"gstreamer": "GStreamer", "srt": "SRT"}
PEER_CORES = 2
MOMENTS = ("first_packet", "last_packet", "pipe", "oldest")
STAGES = {"whole": ("encoding", "radio", "decoding"),
          "repaired": ("encoding", "noticing", "request", "granting", "uplink", "relay", "downlink",
                       "decoding")}


@dataclass(frozen=True)
class Drive:
    """One run: a clip, a seed, and whether frames may shrink."""

    options: argparse.Namespace
    folder: Path
    scenario: Path
    film: str
    seed: int
    adaptive: str

    def settings(self) -> Any:
        return tomllib.loads(self.scenario.read_text())

    def if_known(self, key: str, value: object) -> list[str]:
        """A line of a car's config, unless the program is of a release that lacks the key."""
        return [f"{key} = {json.dumps(value)}"] if key.encode() in self.options.program.read_bytes() else []


class Totals:
    """Sums and counts by name."""

    def __init__(self) -> None:
        self.sums: dict[str, float] = defaultdict(float)
        self.counts: dict[str, float] = defaultdict(float)

    def add(self, figures: dict[str, list[float]]) -> None:
        for name, (total, count) in figures.items():
            self.sums[name] += total
            self.counts[name] += count

    def mean(self, name: str) -> float:
        return self.sums[name] / max(self.counts[name], 1)

    def missed(self, prefix: str = "") -> float:
        return 100 - 100 * self.sums[f"{prefix}shown"] / self.sums[f"{prefix}due"]

    def causes(self) -> str:
        """Only the first is the street's count. The cars also count the few frames that follow the run."""
        def frames(name: str) -> float:
            return self.sums[f"car_frames_{name}"]

        unheard = frames("due") - frames("received") - frames("incomplete") - frames("withheld")
        causes = {"never sent": self.sums["unsent"], "never heard": unheard,
                  "not whole in time": frames("incomplete"), "no reference": frames("withheld"),
                  "not decoded": frames("undecoded"), "decoded late": frames("late"),
                  "not taken by the display": frames("untaken")}
        refusals = [f"{name.removeprefix('car_refused_')} {count:.0f}" for name, count in self.sums.items()
                    if name.startswith("car_refused_") and count]
        return f"{self.points(causes)}; requests refused: {', '.join(refusals) or 'none'}"

    def points(self, causes: dict[str, float]) -> str:
        return ", ".join(f"{name} {100 * n / self.sums['due']:.2f}" for name, n in causes.items() if n > 0)

    def named(self, prefix: str) -> dict[str, float]:
        return {name.removeprefix(prefix): n for name, n in self.sums.items() if name.startswith(prefix)}

    def verdict(self) -> str:
        peers = "".join(f", {name} {self.missed(peer + '_'):.2f}" for peer, name in PEERS.items()
                        if f"{peer}_due" in self.sums)
        return f"missed {self.missed():.2f}% (sim {self.missed('sim_'):.2f}{peers}) of {self.sums['due']:.0f}"

    def line(self) -> str:
        cellular = 100 * self.sums["billed_bytes"] / max(self.sums["frame_bytes"], 1)
        return (f"{self.verdict()}, "
                f"{self.sums['late']:.0f} late, {self.sums['ended_late']:.0f} ended late, "
                f"{self.sums['misplaced']:.0f} misplaced, "
                f"damaged {100 * self.mean('damaged'):.2f}%, cellular {cellular:.2f}%, "
                f"{self.mean('frame_bytes') / 1e3:.1f} kB in {self.mean('packets'):.1f} packets, "
                f"{self.mean('psnr_db'):.2f} dB; ms: "
                + ", ".join(f"{stage} {self.mean(stage + '_ms'):.2f}" for stage in MOMENTS))

    def stages(self, way: str) -> str:
        """The first one counts from the capture."""
        return ", ".join(f"{stage} {self.mean(f'{way} {stage}'):.2f} ({self.mean(f'sim {way} {stage}'):.2f})"
                         for stage in STAGES[way])


def write_scenario(options: argparse.Namespace, path: Path) -> None:
    """The file's own groups, with as many convoys as were asked for."""
    counts = iter(options.convoys)
    text = re.sub(r"(?m)^count = \d+", lambda _: f"count = {next(counts)}", options.scenario.read_text())
    text = re.sub(r'"([^"]*\.csv)"', lambda csv: f'"{(options.scenario.parent / csv[1]).resolve()}"', text)
    if options.library and not re.search(r"(?m)^readout_ms", text):
        text = text.replace("[video]", "[video]\nreadout_ms = 0")
    path.write_text(re.sub(r"(?m)^duration_s = .*", f"duration_s = {options.duration}", text))


def develop(options: argparse.Namespace, clip: Path, path: Path, by_rows: bool) -> str:
    """Makes the clip into raw pictures, and gives their description for film.h."""
    width, height = options.size
    subprocess.run(["ffmpeg", "-v", "error", "-y", "-i", clip, "-frames:v", str(PICTURES_MAX), "-vf",
                    f"scale={width}:{height}:flags=lanczos", "-fps_mode", "passthrough", "-pix_fmt",
                    "yuv420p" if by_rows else "nv12", "-f", "rawvideo", path], check=True)
    return f"{width} {height} {options.horizon} {path}"


def car_config(drive: Drive, number: int, host: str, site: int, group: Any, sender: int) -> str:
    width, height = drive.options.size
    video = drive.settings()["video"]
    lines = ['city = "city.toml"', f'identity = "car-{number}.key"', f'data = "data/car-{number}"',
             f'http = "{host}:9800"', f"site = {site}"]
    lines += ["[direct]", f'listen = "{host}:7300"', 'peers = ["127.0.0.2:7300"]',
              f"adaptive = {json.dumps(drive.adaptive == 'on')}"]
    if drive.options.direct_resend:
        lines += ["resend = true"]
    if "shared_clock_ms" in group:
        lines += ["shared_clock = true", *drive.if_known("least_delay_ms", drive.options.least_delay_ms)]
    lines += ["[cellular]", f'listen = "{host}:7301"']
    if number == sender:
        lines += ["[video]", f"horizon = [0.5, {drive.options.horizon}]"]
        lines += drive.if_known("direct_sensor", True)
        if "readout_ms" not in video:
            lines += ['source = "/dev/full"', "autostart = true", f"capture_delay_ms = {video['capture_ms']}"]
    else:
        lines += ["[[outputs]]", 'name = "ahead"', f'raw = "car-{number}.y4m"', f"watch = {sender}"]
    return "\n".join([*lines, f"width = {width}", f"height = {height}", ""])


class Fleet:
    """The processes of one run, which end with it."""

    def __init__(self, drive: Drive, stack: ExitStack, cores: Iterator[int]) -> None:
        self.drive, self.stack, self.cores = drive, stack, cores
        self.folder = Path(tempfile.mkdtemp(prefix=f"cars-{drive.seed}-{drive.adaptive}-", dir=drive.folder))
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.cars = 0
        self.hosts: dict[int, list[str]] = defaultdict(list)  # by convoy

    def start(self, name: str, command: list[Any], cores: list[int], **environment: str) -> None:
        log = self.stack.enter_context((self.folder / f"{name}.log").open("w"))
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), "env",
                  *(f"{key}={value}" for key, value in environment.items()), *command]
        process = self.stack.enter_context(subprocess.Popen(pinned, cwd=self.folder, stdout=log, stderr=log))
        self.stack.callback(process.kill)
        self.running[name] = process

    def check(self) -> None:
        for name, process in self.running.items():
            if process.poll() is not None:
                sys.exit(f"{name} has ended:\n{(self.folder / f'{name}.log').read_text()}")

    def counters(self, convoy: int) -> dict[str, list[float]]:
        """The sums over its cars. It waits for them to answer."""
        sums: dict[str, list[float]] = defaultdict(lambda: [0, 1])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(100):
            try:
                pages = [opener.open(f"http://{host}:9800/metrics", timeout=5).read().decode()
                         for host in self.hosts[convoy]]
                break
            except OSError:
                time.sleep(0.1)
                self.check()
        else:
            sys.exit(f"a car of convoy {convoy} does not answer")
        for name, count in re.findall(r"(?m)^sidelink_car_(\w+)_total (\S+)$", "".join(pages)):
            sums[f"car_{name}"][0] += float(count)
        return sums

    def start_city(self, cars: int, cores: list[int]) -> None:
        program = self.drive.options.program
        subprocess.run([program, "init", self.folder, f"--sites={SITES}", f"--cars={cars}",
                        "--addresses=127.0.0.1:7400"], check=True, stdout=subprocess.DEVNULL)
        city = (self.folder / "city.toml").read_text()
        (self.folder / "relays.toml").write_text(city)
        (self.folder / "city.toml").write_text(city.replace("127.0.0.1", "127.0.0.2"))
        for site in range(SITES):
            config = self.folder / f"relay-{site}.toml"
            config.write_text(config.read_text().replace("city.toml", "relays.toml"))
            self.start(f"relay-{site}", [program, "relay", config], cores)

    def start_convoy(self, index: int, site: int, group: Any, phase_ns: int) -> Any:
        """Gives the street its orders for this convoy."""
        drive, sender, displays = self.drive, self.cars + 1, []
        video = drive.settings()["video"]
        for position in range(group["receivers"] + 1):
            self.cars += 1
            name = f"car-{self.cars}"
            cores = [next(self.cores) for _ in range(drive.options.cores[min(position, 1)])]
            config = self.folder / f"{name}.toml"
            host = f"127.1.{index}.{position + 1}"
            self.hosts[index].append(host)
            config.write_text(car_config(drive, self.cars, host, site, group, sender))
            command = [drive.options.program, "car", config]
            if position == 0 and "readout_ms" in video:
                command = [BUILD / "row_car", config, str(round(video["readout_ms"] * 1e6))]
            if drive.options.busy:
                for core in cores[::2]:
                    self.start(f"busy-{core}", ["sha1sum", "/dev/zero"], [core])
            command = ["nice", f"--adjustment={drive.options.nice}", *command]
            self.start(name, command, cores, LD_PRELOAD=str(BUILD / "film_camera.so"), FILM=drive.film,
                       FILM_PHASE_NS=str(phase_ns), FILM_DELAY_NS=str(round(video["capture_ms"] * 1e6)),
                       LD_LIBRARY_PATH=str(drive.options.program.parent),
                       CLOCK_ERROR_US=str(round(group.get("shared_clock_ms", 16e3) * 1e3)))
            if position > 0:
                displays.append({"pipe": str(self.folder / f"{name}.y4m"), "cores": cores})
        return {"phase_ns": phase_ns, "displays": displays}


def start_peers(drive: Drive, stack: ExitStack, index: int, group: Any,
                cores: list[int]) -> dict[str, subprocess.Popen[bytes]]:
    """One convoy's stream through each peer, with the settings that bench/peers/tune.py found."""
    tunings = json.loads((ROOT / "bench/peers/tunings.json").read_text())
    subject = "real-street" if group["receivers"] == 1 else "real-street:1"
    mode = "resend" if drive.options.direct_resend else "direct"
    started = {}
    for peer, name in PEERS.items():
        tuning = tunings.get(f"{subject}, {name}, {mode}, 8%", {})
        command: list[Any] = ["taskset", "--cpu-list", ",".join(map(str, cores)), BUILD / "peer_stream",
                              drive.scenario, f"--peer={peer}", f"--convoy={index}", f"--seed={drive.seed}"]
        command += [f"--set={key}={value}" for key, value in tuning.items()]
        command += ["--direct-resend"] * drive.options.direct_resend
        started[peer] = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(started[peer].kill)
        time.sleep(0.1)  # SRT sets its playout clock from its handshake, which a crowd would delay.
    return started


def peer_scores(peer: str, process: subprocess.Popen[bytes]) -> dict[str, list[float]]:
    counts = json.loads(process.communicate()[0] or sys.exit(f"{PEERS[peer]} failed"))
    return {f"{peer}_due": [counts["frames"], 1],
            f"{peer}_shown": [counts["frames"] - counts["missed_at_socket"], 1],
            f"{peer}_lagging": [counts["datagrams_lagging"], counts["datagrams"]]}


def run_real(drive: Drive) -> Any:
    convoys = [(rank, group) for group in drive.settings()["convoys"] for rank in range(group["count"])]
    cars = sum(group["receivers"] + 1 for _, group in convoys)
    *free, street_core = sorted(os.sched_getaffinity(0))
    peer_cores = [free.pop(0) for _ in free[:PEER_CORES * drive.options.peers]]
    sender_cores, receiver_cores = drive.options.cores
    relay_cores = len(free) - len(convoys) * sender_cores - (cars - len(convoys)) * receiver_cores
    if relay_cores < 1:
        sys.exit(f"{cars} cars need {1 - relay_cores} more cores: lower --convoys or --cores")
    with ExitStack() as stack:
        fleet = Fleet(drive, stack, iter(free[relay_cores:]))
        fleet.start_city(cars, free[:relay_cores])
        started = [fleet.start_convoy(index, rank % SITES, group, index * INTERVAL_NS // len(convoys))
                   for index, (rank, group) in enumerate(convoys)]
        for index, convoy in enumerate(started):
            fleet.counters(index)
            time.sleep(0.2)  # An output makes its socket on a thread of its own.
            for display in convoy["displays"]:
                display["slots"] = not drive.options.pipe and Path(display["pipe"] + ".slots").exists()
        peers = [start_peers(drive, stack, index, group, peer_cores) if peer_cores else {}
                 for index, (_, group) in enumerate(convoys)]
        orders = json.dumps({"scenario": str(drive.scenario), "seed": drive.seed, "film": drive.film,
                             "core": street_core, "convoys": started})
        command: list[Any] = ["nice", f"--adjustment={drive.options.nice}", BUILD / "real_street", orders]
        street = subprocess.run(command, check=True, stdout=subprocess.PIPE)
        (fleet.folder / "scores.json").write_bytes(street.stdout)
        fleet.check()
        result = json.loads(street.stdout)
        for index, scores in enumerate(result["convoys"]):
            scores.update(fleet.counters(index))
            for peer, process in peers[index].items():
                scores.update(peer_scores(peer, process))
            if "shown" not in scores:
                sys.exit(f"convoy {index} showed no frame")
    return {**result, "read_from": "shared memory" if started[0]["displays"][0]["slots"] else "the pipe"}


def run_simulated(drive: Drive) -> Any:
    out = drive.folder / f"sim-{drive.seed}-{drive.adaptive}"
    resend = "on" if drive.options.direct_resend else "off"
    subprocess.run([drive.options.program, "sim", drive.scenario, "--out", out, f"--seed={drive.seed}",
                    f"--adaptive={drive.adaptive}", f"--direct-resend={resend}"],
                   check=True, stdout=subprocess.DEVNULL)
    return json.loads((out / "summary.json").read_text())


def measure(options: argparse.Namespace, folder: Path) -> None:
    scenario = folder / "scenario.toml"
    write_scenario(options, scenario)
    settings = tomllib.loads(scenario.read_text())
    totals: dict[str, Totals] = defaultdict(Totals)
    lateness = 0.0
    for turn, seed in enumerate(options.seeds):
        clip = options.clips[turn % len(options.clips)]
        film = develop(options, clip, folder / "film", "readout_ms" in settings["video"])
        for adaptive in options.adaptive:
            drive = Drive(options, folder, scenario, film, seed, adaptive)
            real, simulated = run_real(drive), run_simulated(drive)
            lateness = max(lateness, real["lateness_ms_p99"])
            scores = iter(real["convoys"])
            for group, figures in zip(settings["convoys"], simulated["groups"]):
                for _ in range(group["count"]):
                    total = totals[f"{'adaptive' if adaptive == 'on' else 'fixed'}, {group['receivers']}"]
                    total.add(next(scores))
                if group["count"] > 0:
                    total.add({f"sim_{key}": [figures["frames"][key], 1] for key in ("due", "shown")})
                    total.add({f"sim missed {key}": [n, 1] for key, n in figures["frames"]["causes"].items()})
                    for way, spans in figures["frames"]["stages_ms"].items():
                        spans["encoding"] = spans.get("encoding", 0) + spans.pop("camera", 0)
                        total.add({f"sim {way} {stage}": [ms, 1] for stage, ms in spans.items()})
    for name, total in totals.items():
        print(f"{name}: {total.line()}\n  missed, in points: {total.causes()}")
        print(f"  as the street saw it: {total.points(total.named('missed '))}")
        print(f"  in sim: {total.points(total.named('sim missed '))}")
        for way in STAGES:
            print(f"  ms of {way} frames (in sim): {total.stages(way)}")
        if options.peers:
            lagging = max(total.mean(f"{peer}_lagging") for peer in PEERS)
            print(f"  up to {100 * lagging:.2f}% of a peer's datagrams were carried over 1 ms late")
    print(f"the emulator was {lateness:.3f} ms late at p99, in the worst run")
    if lateness > 0.1:
        print("that is over 0.1 ms: the machine was not idle, and these figures are too high")
    print(f"{options.program}, read from {real['read_from']}:")
    for name, total in totals.items():
        print(f"{name}: {total.verdict()}")
    shown, due = (sum(total.sums[key] for total in totals.values()) for key in ("shown", "due"))
    print(f"all: missed {100 - 100 * shown / due:.2f}%")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("clips", type=Path, nargs="+", help="video files, which the seeds take in turn")
    parser.add_argument("--scenario", type=Path, default=ROOT / "scenarios/real-street.toml")
    parser.add_argument("--seeds", type=int, nargs="+", default=[7001])
    parser.add_argument("--adaptive", choices=["off", "on"], nargs="+", default=["off", "on"])
    parser.add_argument("--direct-resend", action="store_true", help="resend on the direct link first")
    parser.add_argument("--peers", action="store_true", help="run GStreamer and SRT beside the cars")
    parser.add_argument("--pipe", action="store_true", help="read the pipe, as another maker's player does")
    parser.add_argument("--library", action="store_true", help="give whole pictures to the library")
    parser.add_argument("--busy", action="store_true", help="keep half of each car's cores busy")
    parser.add_argument("--nice", type=int, default=-15, help="of cars and displays, as in the packaged unit")
    parser.add_argument("--convoys", type=int, nargs=2, default=[3, 1], help="in each of its two groups")
    parser.add_argument("--cores", type=int, nargs=2, default=[4, 2], metavar=("SENDER", "RECEIVER"))
    parser.add_argument("--size", type=int, nargs=2, default=[1280, 720], metavar=("WIDTH", "HEIGHT"))
    parser.add_argument("--horizon", type=float, default=0.57, help="its share of the clips' height")
    parser.add_argument("--least-delay-ms", type=float, default=1.5, help="of the scenario's radio")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--program", type=lambda text: Path(text).resolve(), default=BUILD / "sidelink")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    for path in [*options.clips, options.scenario, options.program, BUILD / "real_street"]:
        if not path.is_file():
            parser.error(f"{path}: no such file")
    if not options.isolated:
        prefix = namespace_prefix() or sys.exit("cannot make a network namespace, which the fixed ports need")
        return subprocess.call([*prefix, sys.executable, "-B", *sys.argv, "--isolated"])
    with run_folder() as folder, ExitStack() as stack:
        stack.callback(Path(folder, "film").unlink, missing_ok=True)  # It is large, and can be made again.
        measure(options, Path(folder))
    return 0


if __name__ == "__main__":
    sys.exit(main())
