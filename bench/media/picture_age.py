#!/usr/bin/env python3
"""How old a picture is when it leaves a receiver, between two `sidelink car` processes on a 24 Mbps link.

A mock V4L2 camera plays a clip with a counter burnt into each picture, and the receiver's output is read
back. It needs root, for a network namespace of its own, and `mock_camera` from the tests' build.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import IO

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_folder import run_folder  # noqa: E402

ROOT = Path(__file__).resolve().parents[2]
INTERVAL_NS = 33_333_333
BITS = 6
CYCLE = 1 << BITS
BAR = 32  # pixels on each side of one bit of the counter
WARM_UP = 60
PLAYER = (
    "gst-launch-1.0 -q filesrc location=ahead.sdp ! sdpdemux latency=0 ! rtpvp8depay ! vp8dec ! videoscale"
    " ! video/x-raw,format=I420,width={},height={} ! fdsink sync=false"
)


def shoot(clip: Path, width: int, height: int, folder: Path) -> None:
    """Plays half a cycle forward and half backward, so that the loop has no cut."""
    command = ["ffmpeg", "-v", "error", "-i", str(clip), "-frames:v", str(CYCLE // 2 + 1)]
    command += ["-s", f"{width}x{height}", "-pix_fmt", "nv12", "-f", "rawvideo", "-"]
    film, size = subprocess.check_output(command), width * height * 3 // 2
    for number in range(CYCLE):
        start = min(number, CYCLE - number) * size
        picture = bytearray(film[start:start + size])
        bars = b"".join(bytes([235 if number >> bit & 1 else 16]) * BAR for bit in range(BITS))
        for row in range(height // 2, height // 2 + BAR):
            picture[row * width:row * width + len(bars)] = bars
        (folder / (f"picture-{number}" if number else "picture")).write_bytes(picture)


def ages_ms(pipe: IO[bytes], width: int, height: int, marked: bool, seconds: int) -> list[float]:
    """`marked` says that the stream and each picture begin with a line, as in YUV4MPEG2."""
    ages: list[float] = []
    picture = bytearray(width * height * 3 // 2)
    end = time.monotonic() + seconds + WARM_UP / 30
    if marked:
        pipe.readline()
    while time.monotonic() < end and (not marked or pipe.readline()):
        if pipe.readinto(picture) < len(picture):  # type: ignore[attr-defined]
            sys.exit("the stream ended inside a picture, as it does if this computer is too busy to read it")
        now = time.monotonic_ns()
        start = (height // 2 + BAR // 2) * width + BAR // 2
        bits = picture[start:start + BITS * BAR:BAR]
        if all(abs(bit - 16) < 12 or bit > 200 for bit in bits):  # it is neither a lost view nor masked
            number = sum((bit > 128) << place for place, bit in enumerate(bits))
            ages.append((now - number * INTERVAL_NS) % (CYCLE * INTERVAL_NS) / 1e6)
    return sorted(ages[WARM_UP:])


def cpu_s(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure(options: argparse.Namespace, folder: Path) -> None:
    width, height = map(int, options.size.split("x"))
    subprocess.run([options.program, "init", str(folder), "--cars", "2"], check=True, capture_output=True)
    shoot(options.clip, width, height, folder)
    size = f"width = {width}\nheight = {height}"
    rtp = 'rtp = "127.0.0.1:6004"\nsdp = "ahead.sdp"\ncodec = "vp8"'
    output = rtp if options.rtp else f'raw = "ahead.y4m"\n{size}'
    tables = {
        1: f'[video]\nsource = "/dev/full"\ncapture_delay_ms = 20\nautostart = true\n{size}',
        2: f'[[outputs]]\nname = "ahead"\nwatch = 1\n{output}',
    }
    camera = {"LD_PRELOAD": str(options.mock), "MOCK_CAMERA": f"NV12 {width} {height} {width} 0 {folder}"}
    started: list[subprocess.Popen[bytes]] = []
    try:
        for car, table in tables.items():
            config = folder / f"car-{car}.toml"
            head = re.split(r"^\[", config.read_text(), flags=re.M)[0]
            links = f'[direct]\nlisten = "127.0.0.1:{7400 + car}"\npeers = ["127.0.0.1:{7403 - car}"]'
            config.write_text(f"{head}\n{links}\n[cellular]\nrepair = false\n{table}\n")
            environment = os.environ | (camera if car == 1 else {})
            command = [options.program, "car", str(config)]
            started.append(subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL))
        time.sleep(2)
        before, began = [cpu_s(car) for car in started], time.monotonic()
        if options.rtp:
            player = PLAYER.format(width, height).split()
            started.append(subprocess.Popen(player, cwd=folder, stdout=subprocess.PIPE))
        pipe = started[-1].stdout or (folder / "ahead.y4m").open("rb")
        ages = ages_ms(pipe, width, height, not options.rtp, options.seconds)
        taken = time.monotonic() - began
        sender, receiver = (100 * (cpu_s(car) - was) / taken for car, was in zip(started, before))
    finally:
        for process in started:
            process.kill()
            process.wait()
    print(
        f"{len(ages)} pictures; sender {sender:.1f}% of a core, receiver {receiver:.1f}%;"
        f" p99 {ages[len(ages) * 99 // 100]:.2f} ms, median {statistics.median(ages):.2f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path)
    parser.add_argument("--program", default=str(ROOT / "build/release/sidelink"))
    parser.add_argument("--mock", type=Path, default=ROOT / "build/release/mock_camera.so")
    parser.add_argument("--size", default="1280x720")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rtp", action="store_true", help="read a stock player, not the raw output")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.isolated:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--isolated"])
    # Only what goes to the receiver's direct port is slowed, one datagram at a time.
    link = """
        ip link set lo gso_max_segs 1 up
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 24mbit burst 1300 cburst 1300 quantum 1300
        tc filter add dev lo parent 1: protocol ip u32 match ip dport 7402 0xffff flowid 1:1"""
    subprocess.run(["sh", "-ec", link], check=True)
    with run_folder() as folder:
        measure(options, Path(folder) / "fleet")


if __name__ == "__main__":
    main()
